# An island's own restore passes for a fork of its origin

**Fixed.** KC2. Found by the simulation, seed 5105346 of 0.5.0.

**How it showed.** After a restore, fetched names aged and new misses waited under a false `forked-history`, if the origin no longer kept the backup's version in its history.

**Cause.** A restore restarts the streams, and `Recovery.restarted` took every restart for a sign that the origin had gone back. An origin under suspicion that cannot tell counts as forked.

**Fix.** `Recovery.restored` stores a mark for each origin. The next restart uses it up and raises no suspicion, and so does the next reply. The hash chain and the timeline still show a real fork.

**Test.** `RecoveryTest.ourOwnRestoreDoesNotPutTheOriginUnderSuspicion`. `anOriginThatGoesBackAfterOurRestoreAndCannotTellIsForked` guards the other side.

**Cost.** One row for each origin, until it is heard.

**Not done.** Reading every unknown finding as a match would miss an origin that resumed from a snapshot of its memory. So an island whose own disks go back with no restore still suspects its origins.

## What an independent check then tried

An independent check restored a real island after its origin had saved 24 MB of changes, and still got the false `forked-history`, as with 0.5.0. `Restoration` restarted the streams before the mark was stored, while the test did it the other way round. In a trial build with the two calls swapped, the names were answered with no order. The script is `own_restore_still_passes_for_a_fork`.
