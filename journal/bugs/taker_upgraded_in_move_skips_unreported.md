# A taker that is upgraded in a move skips serials with no alarm

**Found by** the independent check of moves, with `checks/mended/moves/taker_upgraded_in_move_skips_unreported.py`.

**How it showed.** A taker at 0.7 acknowledges updates under a closed suffix, is upgraded, and opens it. A subscriber at 0.8 skips those serials with no alarm.

**Cause.** 0.7 noted neither where the followers start nor a break, and no break means that an order made the gap.

**Fix.** At its first entry, an upgraded island gives an unknown break to each zone that has followers, or was added ahead of its papers (`UnguardedPast`). The subscriber then raises `serials-skipped`.

That mended only the silence. The island now also finds in its history the version that came to it, by the giver's serial or the one that it was added with, and has the followers start there.

**Cost.** That version counts as stale until the follower has caught up. The skip stays, under the alarm, if 0.7 has dropped that history, or the zone was hidden and published there.

**Test.** `UnsureGuardTest.aGapAtATakerThatWasUpgradedInTheMoveIsReported`, `changesThatAnUpgradedTakerMadeUnderAClosedSuffixAreNotSkipped` and `unlessItHidTheZoneMeanwhile`. The script now demands every serial, and no alarm.
