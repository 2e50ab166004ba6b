# A secondary mixed two histories of a zone that was added again after a restore

Script: `secondary_mixes_zone_added_again_after_restore`. Found by the independent check of the fixes to moves and secondaries.

**How it showed.** BIND held a zone that the backup lacked. After the restore the zone was added with `--keep-serial`, and updates took it past BIND's serial. BIND was sent only the last step, and differed from the island for good.

**Cause.** [`restore --serial` and `rewind`](secondary-after-a-chosen-serial.md) note that their serials may have been shown before. `zone add --keep-serial` did not.

**Fix.** From format 4 it notes that too, whenever the zone would have had another serial without the option. That includes a zone that was removed and comes back at an old serial.

**Test.** `EarlierLifeTest.soMayThoseAfterOneThatIsKeptInPlaceOfALeap`.

**Cost.** Each secondary of such a zone takes it whole once after a gateway starts.

**An independent check reports:** "I reran the script and added an unsigned zone again with `--keep-serial` at a lower, the same and a higher serial, and BIND equalled the island each time, after two whole transfers in the first case."
