# A zone that was added again after a restore ignored a neighbour's serial

`zone_added_after_restore_ignores_told_serial`, part of K23. An independent test of [the second leap](k23-zone-outruns-the-leap.md) found it.

**How it showed.** A zone that the backup lacked had been shown at 500000000. Earth was restored, heard Tharsis, added the zone again, and showed 100000701.

**Cause.** `ShortLeaps` dropped the serial of an apex with no zone.

**Fix.** Under the island's own suffixes, such a serial is kept as the apex's ending, unless a newer one is known. The zone goes on from there, and leaps as any zone that is added after a restore.

**Test.** `EarlierLifeTest.aZoneThatTheBackupLacksIsAddedPastTheSerialThatANeighbourHolds`. Without the fix, the check of the added zone's serial fails.

**Cost.** One row for each such apex that a neighbour names.

**Not covered.** A resolver's zone that is open when the neighbour is heard, and the serial that a neighbour showed before its replica was barred.
