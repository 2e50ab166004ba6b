# A call by curl that a hung disk held undid a later one

Script: `curl_update_held_by_hung_disk_undoes_later_one`. Found by the independent check of updates.

**How it showed.** The gateway passed the call to the log long after its client had left.

**Cause.** A call without a stamp had a lease that never ended.

**Fix.** It gets a lease of 2 s as it is proposed. Once the log is past that, any change of its names since the proposal refuses it. See [one date for every change](../delayed-changes.md#one-date-for-every-change).

**Cost.** A client that still waits gets 409 in that case too.

**Test.** `LastChangesTest.withoutAStampEveryChangeOfItsNamesCountsOnceItIsLate`.
