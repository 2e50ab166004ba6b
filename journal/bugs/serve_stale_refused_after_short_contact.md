# `serve-stale` was refused after a short contact

Script: `serve_stale_refused_after_short_contact`. Found by the review of the code.

**How it showed.** After a restore, a thin contact brought a heartbeat but not all the held names. In the blackout that followed they all missed, the order was refused, and no alarm was raised.

**Cause.** The order and the alarm went by the wait for a heartbeat alone.

**Fix.** In format 4 both last until no replica of that origin is withheld any more. The order then marks only those zones stale, and the ones that have caught up stay fresh.

**Test.** `RollbackTest.forkedZonesCanBeServedStaleAfterARestore`, in the case where the origin is heard first. Without the fix the order is refused.

**Cost.** Each heartbeat looks through the list for a withheld zone, until there is none.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
