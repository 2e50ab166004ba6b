# A busy primary made the island skip serials

Script: `busy_primary_makes_island_skip_serials`. Found by the independent check of the clients.

**How it showed.** BIND was at its limit of transfers. It turned a zone's IXFR away twice and then gave its AXFR, which was taken as one step.

**Cause.** Only an IXFR that broke off was tried again later.

**Fix.** Silence, SERVFAIL, REFUSED and NOTAUTH may pass, so the check ends under `transfer-failed` and is tried again (`Patience`). The copy is taken after eight such checks in a row, since waiting for ever would stop a zone whose primary gives no IXFR.

**Cost.** Such a zone waits about four minutes, once for each leader. A primary that gives AXFRs and turns away every IXFR for that long still has serials skipped.

**Tests.** `EverySerialTest.whenABusyPrimaryTurnsIxfrsAwayForAMinute` and the one after it.

**What the independent check found.** Patience counted checks, and each NOTIFY makes one, so it could last 8 s (`notifies_use_up_patience`). It now also lasts two minutes. `PatienceTest` shows it.

**Open.** The script of that gap, now `notifies_lengthen_the_wait_for_a_busy_primary`, still fails, but skips nothing. Each failed check doubles the wait, so after a burst of NOTIFYs the zone waits for the next one, or for the SOA's retry interval. The plan is to cap `Agenda`'s wait by the time since the first failure.
