# Behind a hub of 0.3, a subscriber drops a zone that its origin forgot

Script: `forgotten_zone_is_dropped_behind_old_hub`. Found by the independent check of the fixes to followed zones. **Gone** in 0.5, which [hears no older hub](../one-set-of-rules.md).

**How it showed.** The origin went back to a copy of its folder from before a zone, and added and removed two others while its hub of 0.3 was down. The subscriber then dropped its replica, the last copy, with no alarm. Behind a hub of this version it keeps it under `forked-history`.

**Cause.** A hub of 0.3 writes each list anew, without the next zone number and the numberings. So the subscriber sees the same list whether the origin removed the zone or forgot it.
The origin could still tell from the hub's opening, and does if it has not given the zone's number out again. Once it has, and that zone has gone too, `Serving.isFork` has no history to compare, and the opening names no apex.

**Tests.** The script fails with its own build of 0.3. `OlderIslandsTest.soItIsIfItsNumberWasGivenOutAgainAndHasGone` shows the same with one zone added and removed, and the test before it passes with none.

**A failed attempt.** The subscriber took every zone that leaves such a list for forgotten. That kept this zone, but also one that its origin had hidden, so `OlderIslandsTest.oneThatItHidesIsDropped` failed.

**Not taken.**
- The subscriber could withhold the zone and ask the origin. Every ordinary `hide` and `zone remove` behind such a hub would then leave a miss and an alarm for a round trip, or for a whole blackout.
- The origin could keep the last head of every zone number. That says nothing of a replica that is behind that head, or of a partial one, and at a hub of 0.3 the list can overtake the news of the fork.

**Way round.** Upgrade the hub. After a rollback, add no zone until the hub has been heard.
