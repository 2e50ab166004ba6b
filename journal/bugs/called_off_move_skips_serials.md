# A move that is called off skips serials

Found by the independent check of moves, with the script `called_off_move_skips_serials`. It also shows with `hide` and then `publish`.

**How it showed.** A subscriber that was out of reach went from serial 1 to 11 by a full copy, though the zone never left its origin.

**Cause.** The same history was listed under a new number, with no cursors.

**Fix and cost.** Those of [a move](../subscribers-through-a-move.md), with one island in both parts.

**Tests.** `PartingTest.aMoveThatIsCalledOffSkipsNothing`, `norDoesOneThatTheSubscriberSees` and `norDoesHidingAndPublishing`.
