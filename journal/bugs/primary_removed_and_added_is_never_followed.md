# After `primary remove` and `primary add`, a restored island never followed the zone again

Script: `primary_removed_and_added_is_never_followed`. Found by the independent check of the fixes to followed zones.

**How it showed.** At an island that was once restored, `primary remove` raised a zone's serial by 100 million and did not say so. The same `primary add` then failed under `primary-behind` (X1). `--drop` does not help. The ways out are `rewind`, which shows an older serial, or a jump of the primary's serial.

**Cause.** [The fix that made followed zones leap](restore_before_primary_remove_lowers_serial.md) leapt at the order, though the island had yet to number a change.

**Fix.** `WaitingLeaps`. The order notes the leap with the zone's version, and the first change makes it in its own step. `primary add` and `zone remove` carry it on as owed. A restore adds it to its own leap, since the lost time may have made it. A signed first change is refused unless its serial is past the leap.
The leap is still made at once if no primary has confirmed the zone since the restore, or a later serial is known to have been shown.

**Tests.** `TakeoverTest`.

**Cost.** One more read of the store for each zone in a command of updates. If a takeover was lost and the old primary has confirmed [the older serial](restore_before_primary_remove_lowers_serial.md), that serial now lasts until the first change, and not only until the order. `zone load --dry-run` shows the serial without the leap. A restore asks for `--serial` if the two leaps add up to 2^31.

**Limit.** Where the leap is made at once, the old primary is behind afterwards, and needs `rewind` to be followed again.

**A failed attempt.** Leaving out the leap for a zone that was first followed after the restore passes the script. But serials repeat if the lost time held the same orders, so it was not kept.
