# A zone that was added after a restore was sent back

`zone_added_after_restore_is_sent_back`. The independent check of the serial and storage fixes found it.

**How it showed.** The backup held only the zone's ending, 2027010600. It was added at 2157010601, and went to 9526952 once Earth heard Mars, which was still at 1.

**Cause.** A restore noted `RestoredSerials` for live zones alone.

**Fix.** It notes each ending too, from format 4.

**Test.** `EarlierLifeTest.aSerialFromBeforeTheBackupMovesNoZoneThatWasRemoved`.

**Cost.** One row for each removed zone.

**An independent check reports:** "I reran its script (exit 0), and tried an ending that owed an earlier leap of 2,000 million, which showed the regression old_ending_hides_told_serial."
