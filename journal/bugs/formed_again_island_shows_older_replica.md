# An island that was formed again showed an older replica

Script: `formed_again_island_shows_older_replica`. Found by the independent check of the operator's tools.

**How it showed.** Tharsis had shown serial 201, lost its disk, and was formed without `--rebuilt`. After it had raised `formed-again`, it filled from a kept copy and showed serial 1.

**Cause.** On finding out, it held back only its own zones.

**Fix.** In format 4 it also withholds its whole replicas, as after a restore, until they have caught up with a heartbeat from after that moment.

**Test.** `RollbackTest.anIslandThatWasFormedAgainWithholdsAKeptCopyUntilItIsCurrent`. Without the fix the first sequence shown was the copy's.

**Cost.** Those replicas miss until their origin is heard, or until `serve-stale`.

## What the independent checks tried

The independent check read the change and ran the script again, and no host got an older serial. It tried no variant.
