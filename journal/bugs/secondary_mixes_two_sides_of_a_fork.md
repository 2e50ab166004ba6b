# A secondary mixed the two sides of a fork

Script: `secondary_mixes_two_sides_of_a_fork`. Found by the check of links, feeds and misses.

**How it showed.** Mars adopted the other side of a fork, whose serials then passed those that it had shown. BIND asked for an IXFR from serial 4 of the old side, was sent the steps after serial 4 of the new, and kept wrong records for good.

**Cause.** A serial was looked up by its number alone.

**Fix.** `ReusedSerials`. In format 4, when a whole zone is replaced by one whose serial is not past the last that the island showed there, the serials between the two are noted. An IXFR from one of them gets the whole zone. That covers an adoption, a rewind to an older copy, and a zone that is removed and comes back.

**Test.** `TransfersTest.aSerialThatWasShownWithOtherRecordsGivesTheWholeZone`. Without the fix it gets the steps.

**Cost.** One row for such a zone, and a whole transfer also for a secondary that has such a serial from the new side.

**Not covered.** A restored island does not know what it showed after its backup. Serials that `--serial` or `rewind` then repeats have [a fix of their own](secondary-after-a-chosen-serial.md). A secondary at the very serial that the island now has sees no reason to ask, and is set right at the next change.

## What the independent checks tried

The independent check restored an origin twice with one leap, with BIND as its secondary. After the further leap BIND kept the records of the earlier life (`secondary_mixes_two_lives_after_second_leap`).

The same fix mended `secondary_mixes_two_origins_in_a_move`, which needs no fault: the new origin of a zone adds an earlier export, and takes updates.
