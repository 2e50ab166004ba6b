# A forgotten zone was dropped if its number was given out again and had gone

It was left over from [the fix for a forgotten zone](rollback-drops-partial.md), and found by reading. **Open if the origin forgot more than 16 heartbeats that added zones.**

**How it showed.** Earth added a zone, went back to a snapshot, and added and removed another before Luna heard it. Luna dropped its replica of the first, whole or partial, with no alarm.

**Cause.** The second zone had taken the first one's number, so the list looked just like a removal.

**Fix.** `Numberings`. From format 4, a list in which zones came or went names the last 16 heartbeats that gave out numbers, each with a hash of its apexes. If one differs from what the replica was told before, the zones from that number on were forgotten.

**A first attempt** told them apart by their time. That took the same zone under the same number for another, so a forked zone stayed served after a `hide`. Three existing tests showed it.

**Test.** `RollbackTest.aForgottenZoneStaysThoughItsNumberWasGivenOutAgainAndHasGone`.

**Cost.** Up to about 100 bytes in a heartbeat that adds or removes a zone. Version 0.3 reads past them.

**After more than 16 such heartbeats** the evidence had gone (`many-zones-after-a-rollback`). Keeping all of it would make each such list grow with every zone that the origin ever had. Asking the origin about each zone that leaves would delay every `hide` by a round trip.
So the origin stores every such heartbeat (`NumberingLog`), a subscriber states its last 16 when it opens a session, and later lists also name the first that differs. `RollbackTest.soItDoesAfterManyZonesHaveComeAndGone` tests it.
That costs up to about 200 bytes in an opening, and a row of about 40 bytes at the origin for each such heartbeat, which is never dropped.

**What is open.** A subscriber knows only the last 16. If the origin forgot more than those, and then gave as many numbers out again unheard, the zones of the earlier ones are still dropped (`many-zones-forgotten-and-reused`, in `RollbackTest`).

**A lead that was no bug.** A partial replica that has forked, is hidden and is published again does stay pending, but under `older-serial`, and only until the origin's serial catches up. `RollbackTest.aForkedPartialReplicaThatIsHiddenAndPublishedFillsAgain` shows that.

**An independent check reports:** "ran two rollbacks that gave numbers out again, and a hide after the same order raised no false fork; the add-and-remove case itself was only read."

**An independent check of the fix reports:** "After 19 zones came and went, hub and subscriber on main kept the forgotten zone under forked-history. Behind a 0.3 hub the subscriber dropped it with no alarm, even after 2."
