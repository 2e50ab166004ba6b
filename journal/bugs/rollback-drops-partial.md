# An origin that went back made others drop the fetched names of a zone

`rollback-drops-partial`. It was left over from [the fix for whole replicas](rolled_back_origin_deletes_replica.md).

**How it showed.** Earth added a zone, Luna fetched a name of it, and Earth went back to a snapshot from before. Luna denied the name, with no alarm.

**Cause.** A partial replica gives no position, so nothing found a fork. A forgotten zone looked like a removed one, both in the list and in the reply to Luna's comparison.

**Fix.** In format 4 a bulletin ends with the first zone number that its origin has not given out. A zone that leaves the list with that number or a later one, or whose number now names another zone, was forgotten. Its replica is kept, ages and counts as forked. An origin that is asked to compare a zone of its own epoch, and has neither the zone nor a record of its removal, answers that it has forked. No reply empties a forked replica, and misses in a forgotten one wait for the adoption without asking.

**Test.** `RollbackTest.theFetchedNamesOfAZoneThatItsOriginHasForgottenStayUntilTheAdoption`, also with the number used again. Without the fix the name gets NXDOMAIN.

**A failed attempt.** The first version changed only the list, and the test still got NXDOMAIN: the origin's reply that the zone was gone emptied the replica too.

**Cost.** A byte or two in each heartbeat. Version 0.3 reads past it.

A number that was given to another zone, which then went too, has [a fix of its own](zone-number-given-out-twice.md).

## What the independent checks tried

The independent check put an origin back to a snapshot in which a zone was still hidden, and hid it again. The other island dropped the name that it had fetched.
