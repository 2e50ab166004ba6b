# A simulated replica seemed to hold names of both sides of a fork

**The check was wrong, and the product right.** Seed 7200349, found by a run of fresh seeds.

**How it showed.** `BRANCHES_ARE_NOT_MIXED` failed: after its origin's disks went back, a replica had an address of the lost history and a name of the new one.

**Cause.** The origin was backed up on the branch that it later lost, and was then restored from that backup. So the "lost" address was rightly back, in a new epoch. The replica adopted that epoch, and the story wrote its new name into the zone.

| option | verdict |
|---|---|
| Check only in the epoch of the rollback | A mix in a later epoch would pass unseen. |
| **In a later epoch, require the replica to equal its origin at the same version** | Chosen. `ForkedZones` notes the origin's versions as it looks. |

**Test.** The seed passes to its end. A planted fault, by which a partial replica holds a name that its origin lacks, was caught when it acted only in the first epoch, and when it acted only in the restored one.
