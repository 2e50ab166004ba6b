# A move that is called off skips serials

Found by the independent check of moves, with the script `called_off_move_skips_serials`. It also shows with `hide` and then `publish`.

**How it showed.** A subscriber that was out of reach went from serial 1 to 11 by a full copy, though the zone never left its origin.

**Cause.** The same history was listed under a new number, with no cursors.

**Fix and cost.** Those of [a move](../subscribers-through-a-move.md), with one island in both parts.

**Tests.** `PartingTest.aMoveThatIsCalledOffSkipsNothing`, `norDoesOneThatTheSubscriberSees` and `norDoesHidingAndPublishing`.

## What an independent check then tried

An independent check called a move off during a blackout, once behind a hub and once with every gateway killed, and no serial was skipped. It found that a record which was added in a blackout, and deleted between `hide` and `publish`, is now sent in the tail and answered at the subscriber (`tail_sends_record_that_hide_held_back`). Under 0.5.0 the subscriber never answered with it.
