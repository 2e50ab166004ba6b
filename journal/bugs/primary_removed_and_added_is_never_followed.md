# After `primary remove` and `primary add`, a restored island never follows the zone again

Script: `primary_removed_and_added_is_never_followed`. Found by the independent check of the fixes to followed zones. **Open.**

**How it showed.** At an island that was once restored, `primary remove` raised a zone's serial by 100 million and did not say so. The same `primary add` then failed under `primary-behind` (X1). `--drop` does not help. The ways out are `rewind`, which shows an older serial, or a jump of the primary's serial.

**Cause.** [The fix that made followed zones leap](restore_before_primary_remove_lowers_serial.md) leaps at the order, though the island has yet to number a change.

**To try.** Leap at the island's first own change of the zone. Sparing a zone that was first followed after the restore is simpler, but the lost time may have held the same `primary add`, `primary remove` and updates, whose serials would be used again (`EarlierLifeTest.soDoesOneThatItBeganToFollowAfterTheRestore`).

**A failed attempt.** Leaving out the leap for a zone that was first followed after the restore passes the script. But serials repeat if the lost time held the same orders, so it was not kept.
