# A neighbour's old serial sent a restored origin's serial back

`old_neighbour_sends_restored_serial_back`. An independent test of [the second leap](k23-zone-outruns-the-leap.md) found it. That fix had caused it.

**How it showed.** Earth showed 2027010600, was restored to 2157010600, and went to 9526951 once it heard Mars, which was still at serial 1.

**Cause.** `ShortLeaps` compared the told serial with the present one alone. After the leap, 1 looked newer (RFC 1982). The simulation's model had the same rule, so it agreed.

**Fix.** A restore stores each own zone's serial in the backup (`RestoredSerials`). A told serial that is not newer than that moves nothing. The model now rejects such a leap too.

**Test.** `EarlierLifeTest.aNeighboursSerialFromBeforeTheBackupMovesNothing`. Without the fix, the check of Earth's serial fails.

**Cost.** One row for each own zone. Serials are still all that is compared, so a neighbour that is half the range or more from the backup's serial is misjudged: one that far ahead brings no leap, and one that far behind can. A rebuilding has no backup, so it still compares with the present serial alone. Sending each head's epoch and sequence would tell these apart after a restore. That was not tried.

**A later fix (KW30, in part).** A told serial of the backup's epoch, or an earlier one, is taken for an old one if it is the smaller number and looks over 1,000 million newer (`RestorationTest.aNeighbourHalfTheCircleBehindTheBackupMovesNothing`). A void backup whose zone then wrapped by that much gets no leap.
