# A restore uncovered a replica at an older serial

Script: `restore_uncovers_replica_at_older_serial`. Found by the listing of known bugs (KW1).

**How it showed.** A replica at serial 1 answered before `resume`, where a forgotten local zone had shown 5000.

**Cause.** Only own zones waited for the operator.

**Fix.** `SerialGuard` bars every replica until the first `resume`, or its origin's `serve-stale`. Replicas catch up meanwhile. A row tells this bar from one for an older serial, which lasts and raises an alarm.

**Test.** `LocalZoneTest.aReplicaThatAForgottenOneMayHaveCoveredMissesUntilTheOperatorSpeaks`. The simulation's `Bars` checks it after every log entry.

**Cost.** Other islands' names miss until `resume`, also after a salvage or a rebuilding.

## What an independent check then tried

An independent check saw whole and partial replicas miss after a restore, and a whole one after a rebuilding. `serve-stale` freed them before `resume` and outlasted a kill, and a replica had caught up with an origin at 0.5.0 meanwhile. Once the origin had confirmed a replica, `--explain` pointed to the zone's alarm, of which there was none, and did not name `resume`.
