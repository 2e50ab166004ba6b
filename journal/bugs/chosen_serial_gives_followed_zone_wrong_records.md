# A restore left a followed zone with wrong records at its primary's serial

Script: `chosen_serial_gives_followed_zone_wrong_records`. Found by the independent check of connectors and orders.

**How it showed.** `restore --serial` gave the backup's records the serial that the primary had reached. The primary's equal SOA confirmed them, and IXFR went on from there. The check also reasoned that a backup from before a `rewind` does the same.

**Cause.** A restore renumbered a followed zone on request, and trusted that a serial in the backup stands for the same records at the primary.

**Fix.** `--serial` is refused for a followed zone, signed or not. From format 4, the first check after a restore compares each followed zone and each catalog whole.

**Tests.** `EarlierLifeTest.aFollowedZoneTakesNoChosenSerial`, and `PrimaryBehindTest.aRestoredZoneIsComparedWhole`.

**Cost.** One AXFR for each followed zone after a restore, and it is withheld for that long. The serials between the backup's and the primary's are skipped. A backup below format 4 gets no such comparison until the regular one, which comes once in the staleness bound.

**An independent check of the fix reports:** "The script passes, and a refused restore left the old state serving. A catalog and members whose primary had reused its serials were set right after a restore, or withheld under primary-behind."
