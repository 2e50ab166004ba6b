# A zone forgot its staleness bound in a move

Found by the independent check of moves, with the script `move_forgets_staleness_bound`.

**How it showed.** Answers of 20 s were not marked stale under a bound of 8 s.

**Cause.** Neither the papers nor the export had the bound.

**Fix.** The papers carry each zone's unusual `ZoneSettings`, also through an island that never adds it. `zone add`, `primary add` and `resolver add` take that bound unless they name one. A zone that was added ahead of its papers takes it when they come.

**Test.** `StandingTest.settingsPassThroughAnIslandThatNeverAddsTheZone` and `theyReachAZoneThatWasAddedBeforeItsPapers`.

**Cost.** The name and about 10 bytes for each such zone. An island at 0.5.0 passes none on. A catalog's member takes its catalog's bound.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. A live island at 0.5.0 took papers that had a bound, and the move ended.
