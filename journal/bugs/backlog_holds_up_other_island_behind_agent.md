# One island's backlog held up another's replies

Script: `backlog_holds_up_other_island_behind_agent`. Found by the independent check of the connectors.

**How it showed.** Mars's misses took 3 to 25 s while a backlog drained to Luna through the same agent.

**Cause.** Both waited for one pacer, and the first by name took each free moment.

**Fix.** Neighbours queue at the pacer, those with urgent packets first (`Pacer.takeTurn`).

**Tests.** `SeveralAgentsTest.oneIslandsBacklogHoldsUpNeitherTheRepliesNorTheChangesOfAnother`, which fails without the fix.

**Cost.** None was measured.

## What an independent check then tried

An independent check ran the script. Both islands' misses took at most a second beside the backlog.
