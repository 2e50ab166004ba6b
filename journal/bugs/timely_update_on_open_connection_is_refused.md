# A timely update on an open connection was refused

Script: `timely_update_on_open_connection_is_refused`. Found by the independent check of updates.

**How it showed.** A client looked a name up, and 5 s later sent a new update on that connection. It got SERVFAIL, since 200 other names had been uploaded in between.

**Cause.** The first update was dated by the accept, and a bulk request counted as a change of every name.

**Fix.** It is dated by its signing, and a bulk request notes its names' hashes. See [one date for every change](../delayed-changes.md#one-date-for-every-change).

**Cost.** Four stored bytes for each name of a bulk request, for 10 to 20 minutes.

**Test.** `LastChangesTest.theLastOfManyZonesInOneRequestCountsToo` and `ResentUpdateTest.allThatLayInAConnectionThroughItsSilenceFails`.
