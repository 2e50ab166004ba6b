# A busy primary made the island skip serials

Script: `busy_primary_makes_island_skip_serials`. Found by the independent check of the clients.

**How it showed.** BIND was at its limit of transfers. It turned a zone's IXFR away twice and then gave its AXFR, which was taken as one step.

**Cause.** Only an IXFR that broke off was tried again later.

**Fix.** Silence, SERVFAIL, REFUSED and NOTAUTH may pass, so the check ends under `transfer-failed` and is tried again (`Patience`). The copy is taken after eight such checks in a row, since waiting for ever would stop a zone whose primary gives no IXFR.

**Cost.** Such a zone waits about four minutes, once for each leader. A primary that gives AXFRs and turns away every IXFR for that long still has serials skipped.

**Tests.** `EverySerialTest.whenABusyPrimaryTurnsIxfrsAwayForAMinute` and the one after it.

**What the independent check found.** Patience counted checks, and each NOTIFY makes one, so it could last 8 s (`notifies_use_up_patience`). It now also lasts two minutes. `PatienceTest` shows it.

**A second gap.** With that patience, each NOTIFY's failed check doubled the wait, and the zone stood still for 599 s (`notifies_lengthen_the_wait_for_a_busy_primary`). A NOTIFY now starts the back-off again (`EverySerialTest.andSoonAfterwardsThoughItSentManyNotifies`). That costs a failing primary a few more tries for each NOTIFY.
