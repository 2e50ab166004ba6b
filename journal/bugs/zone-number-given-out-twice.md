# A forgotten zone was dropped if its number was given out again and had gone

It was left over from [the fix for a forgotten zone](rollback-drops-partial.md), and found by reading.

**How it showed.** Earth added a zone, went back to a snapshot, and added and removed another before Luna heard it. Luna dropped its replica of the first, whole or partial, with no alarm.

**Cause.** The second zone had taken the first one's number, so the list looked just like a removal.

**Fix.** `Numberings`. From format 4, a list in which zones came or went names the last 16 heartbeats that gave out numbers, each with a hash of its apexes. If one differs from what the replica was told before, the zones from that number on were forgotten.

**A first attempt** told them apart by their time. That took the same zone under the same number for another, so a forked zone stayed served after a `hide`. Three existing tests showed it.

**Test.** `RollbackTest.aForgottenZoneStaysThoughItsNumberWasGivenOutAgainAndHasGone`.

**Cost.** Up to about 100 bytes in a heartbeat that adds or removes a zone. Version 0.3 reads past them.

**After more than 16 such heartbeats** the evidence had gone (`many-zones-after-a-rollback`). Keeping all of it would make each such list grow with every zone that the origin ever had. Asking the origin about each zone that leaves would delay every `hide` by a round trip.
So the origin stores every such heartbeat (`NumberingLog`), a subscriber states its last 16 when it opens a session, and later lists also name the first that differs. `RollbackTest.soItDoesAfterManyZonesHaveComeAndGone` tests it.
That costs up to about 200 bytes in an opening, and a row of about 40 bytes at the origin for each such heartbeat, which is never dropped.

**If the origin forgot more than those 16** (`many-zones-forgotten-and-reused`), the zones of the earlier ones were still dropped, even if it had given out only one number again.
So an origin that lacks the oldest of a subscriber's 16 says so in its later lists. The subscriber cannot tell where the two histories parted, and keeps every zone that leaves with that list. Each hash also covers the one before, so that one match vouches for all earlier ones.
`RollbackTest.aForgottenZoneStaysThoughManyLaterOnesWereForgottenToo` and `afterSuchARollbackIsAdoptedARemovalIsNoFork` test it.
A zone that the origin truly removed just then is kept too, under `forked-history`, until an adoption.

**What is left, by reading.** Only a direct subscriber states its 16. An island behind a hub relies on what the hub stated, so it can still drop such zones if it lags the hub by 16 or more of those heartbeats (`many-zones-forgotten-behind-a-hub`, in `RollbackTest`).

**A lead that was no bug.** A partial replica that has forked, is hidden and is published again does stay pending, but under `older-serial`, and only until the origin's serial catches up. `RollbackTest.aForkedPartialReplicaThatIsHiddenAndPublishedFillsAgain` shows that.

**An independent check reports:** "ran two rollbacks that gave numbers out again, and a hide after the same order raised no false fork; the add-and-remove case itself was only read."

**An independent check of the fix reports:** "After 19 zones came and went, hub and subscriber on main kept the forgotten zone under forked-history. Behind a 0.3 hub the subscriber dropped it with no alarm, even after 2."

**An independent check of the fix reports:** "After a real rollback past 17 additions all 17 zones were kept, and a lag, restarts and a restore raised no false forked-history; I did not give numbers out again, so the bug itself was not shown. A zone that is removed just after such a rollback now stays served, and a hidden whole one is kept but not served."

**In 0.5.** [Timelines](../timelines.md) replaced `Numberings` and `Witness`, and ended what was left open here.
