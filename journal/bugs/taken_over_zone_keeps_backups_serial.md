# A zone that was taken over kept the backup's serial

Script: `taken_over_zone_keeps_backups_serial`. Found by the independent check of backup, restore and the switch.

**How it showed.** `primary remove` before `resume` showed 2027010500 after 2027010507.

**Cause.** The primary's serial was far above the zone's ceiling, so passing the ceiling was a leap of 0.

**Fix.** A restore marks such a zone as unbounded. Until its primary confirms it or `rewind` is given, `primary remove` is refused, and after `--drop` a `zone add` needs `--keep-serial`. A `--supersede` leaves the mark.

**Test.** `CeilingsTest.aZoneThatItsPrimaryTookAboveItsCeilingIsNumberedOnlyOnTheOperatorsWord` and `norIsItDroppedAndAddedFromAFile`.

**Cost.** One flag, and one read for each transfer.

A zone that was under its ceiling in the backup is still let through before `resume`, as the repeat of a forgotten order. An island that 0.5.0 restored has no mark.

## What an independent check then tried

An independent check ran the script, and the zone missed. With a primary that jumped only after the backup, `primary remove` still gave an older serial, although `--replace` had read the later one.
