# A secondary mixed two histories after a followed zone was rewound and taken over

Script: `secondary_mixes_after_rewind_of_followed_zone`. Found by the independent check of connectors and orders.

**How it showed.** A site was lost with its primary. After a restore, `rewind`, `primary remove` and updates, a secondary was sent the steps of the new history onto the old.

**Cause.** The zone counted on from the backup's serial, through those that the primary had given out.

**Fix.** It [leaps at `primary remove`](restore_before_primary_remove_lowers_serial.md), so the secondary's serial is not in its history. Marking every later serial as reused was weighed, and would have ended IXFR of the zone for good.

**Test.** `EarlierLifeTest.aFollowedZoneLeapsOnceWhenARestoredIslandTakesItOver`.

**Cost.** None besides that leap.

**An independent check of the fix reports:** "I reran the script once, and it passes; I did not try a signed zone."
