# A removed zone took a neighbour's old serial

`removed_zone_takes_neighbours_old_serial`. The independent check of the serial and storage fixes found it.

**How it showed.** Earth was restored to 2157010600, removed the zone, and heard Mars, which was still at 1. The zone came back at 2027010600.

**Cause.** [The fix for zones that the backup lacks](zone_added_after_restore_ignores_told_serial.md) gave them a branch of their own, which did not ask whether the backup had reached the told serial.

**Fix.** `ShortLeaps.pass` is one rule for zones that are there, removed or not yet added. A serial that the backup had reached moves nothing. One that the restore's leap did not pass sends the zone to 100 million beyond it: at once, or when it is added. It acts from format 4.

**Test.** `EarlierLifeTest.aSerialFromBeforeTheBackupMovesNoZoneThatWasRemoved`.

**Cost.** None.

**An independent check reports:** "I reran its script (exit 0), and removed zones after a restore of three gateways and added them after two neighbours had told different serials, in both orders, and none went back."
