# A followed zone moved at the backup's serial

Script: `moved_followed_zone_keeps_backups_serial`. Found by the independent check of backup, restore and the switch.

**How it showed.** A restored island moved a zone that no primary had confirmed, and the new holder showed the old serial.

**Cause.** The deed gave a ceiling that had never bound the primary.

**Fix.** A suffix is not signed over while one of its zones awaits its primary. The deed of an unbounded zone that was dropped adds a rebuilding's leap.

**Test.** `TakeoverTest.aFollowedZoneMovesOnlyOnceItIsConfirmed`.

**Cost.** The move waits for the primary, `rewind` or `--drop`. The primary's alarm says so.

**Rejected.** Sending the mark with the deed. A taker at 0.5.0 would ignore it, and a primary that jumped after the backup leaves no mark.

## What an independent check then tried

An independent check ran the script, and neither island showed an older serial. It tried no other input.
