# The status understates a backlog that waits at a relay

**Open.** K104.

**How it shows.** 200 transactions gather at a relay during an unplanned cut. With over 130 still to come, `transactions_behind` is 0. The dashboard shows that figure.

**Cause.** It counts from the last heartbeat that has arrived. Newer heartbeats seem to wait at the relay, behind the transactions that they list.

**Test.** `simulation.KnownBugsTest.theStatusCountsWhatARelayStillHoldsAfterAnUnplannedCut`.
