# The status understates a backlog that waits at a relay

**Open.** K104.

**How it shows.** 200 transactions gather at a relay during an unplanned cut. With over 130 still to come, `transactions_behind` is 0.

**Cause.** It counts from the last heartbeat that has arrived. Newer heartbeats seem to wait at the relay, behind the transactions that they list.

**Test.** `simulation.KnownBugsTest.theStatusCountsWhatARelayStillHoldsAfterAnUnplannedCut`.

**Mended in part.** The dashboard says "at least". If the heartbeat is overdue, it adds that what followed is not announced yet, and gives no estimate (`DashboardScriptsIT.aBacklogByAnOldHeartbeatDoesNotPassForAllOfIt`).

**Why the count stays open.** Nothing that has reached the island tells the true figure. A heartbeat would have to overtake the ordered stream at the relay, which needs a new message between islands. That has not been tried.

**An independent check reports:** "I read the change and saw the backlog panel drawn rightly for a healthy two-island federation in Chromium, but staged no backlog behind a relay, and the count stays open."
