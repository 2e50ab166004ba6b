# A hub's copy replaces names of a lost branch, with no alarm (KL11)

Found by the independent check of the timelines. It has no script, and had lost its test (KT11).

**How it showed.** An origin resumed from a snapshot of its memory. An island that had fetched names of the lost time subscribed, and its hub's copy came before the origin's answer. The names went, and nothing said so.

**Cause.** No run begins after such a snapshot, so only the hash chain shows the fork. `FetchedHeads.diverged` ignored an answer for names that were no longer there.

**Fix.** A copy of another version than the fetched names puts them among the [discarded replicas](adopt_deletes_only_copy.md), and the origin is asked again, hourly if need be. A new message says that they are of its history, which drops them. If they are not, they stay, and `forked-history` is raised until `adopt`.
Refusing the copy until then was rejected: an island that hears only its hub would never fill.

**Tests.** `WholeForOthersTest.namesThatAHubsCopyReplacesAreKeptAndRaiseTheAlarmOnceTheOriginAnswers` and `theyAreDroppedOnceTheOriginHasConfirmedThem`. Both failed before.

**Cost.** One write of the fetched names, and two short messages, for each such copy. An origin at 0.5.0 never confirms, so the names stay until it is upgraded. They also stay if the origin's history no longer reaches them.

## What an independent check then tried

An independent check read the change, and found no fault. Subscribers that were asked for a name throughout a move were left with no discarded replica. It did not try a snapshot of an origin's memory.
