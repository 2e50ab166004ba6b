# The simulation's model rejected a leap past a lost epoch

`model_rejects_leap_past_a_lost_epoch`. Seeds 700107 and 700363 found it at 7585ff86. It was a false alarm, and the product is unchanged.

**How it showed.** `P3_SAVED_STAYS_SAVED`: an origin "applied transaction -1 ... where the history has none".
In both seeds an island was restored, leapt again, and was restored once more from the same backup. A neighbour then told it the serial of that second leap.

| seed | backup | told, from the lost epoch | present | leapt to |
|---|---|---|---|---|
| 700107, `kids.earth.` | 992 | 2213035763 | 101080998 | 2248564645, the longest step |
| 700363, `ceres.` | 479815477 | 2644636120 | 915108884 | 2744636120 |

The told serials are worked out from the model's versions and the size of each leap. Each is newer than the present one (RFC 1982), so the leap was needed.

**Cause.** Each is also more than 2^31 past the backup's serial, so `ZoneModel.leapAgain` took it for one from before the backup.
The product has [compared epochs first](old_ending_hides_told_serial.md) since 519526ec, and the model had not followed.

**Fix.** In the model, a version of a later epoch than the backup's is never taken to be in the backup. So the check allows one more kind of leap.
The rest stands: the version is of an earlier epoch, this one has not passed it or has shared it, the leap has the exact size, and no record changes.

**Test.** `ZoneModelTest` allows this leap, and refuses one of another size, and one past the same serial from before the backup.

**What remains.** The model does not ask whether a neighbour really held the version.
It also allows the longest step, 2^31 - 1, after which this epoch's serials from before the present one look newer than the zone's. No secondary was tried against that.

**An independent check of the fix reports:** "Only read, with both seeds' serials recomputed: the old check was wrong, as each told serial is newer than the present one (RFC 1982) and was never in the backup. The new one adds only exact leaps past a lost epoch's serial that this epoch has not passed or has shared; like the old one it would accept a needless leap past a serial that no neighbour held, or that looks newer only after the longest step."
