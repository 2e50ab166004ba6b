# A restore from before `primary remove` lowered a serial

Script: `restore_before_primary_remove_lowers_serial`. Found by the independent check of connectors and orders. **Fixed.**

**How it showed.** A zone was taken over from BIND and updated to serial 6, and BIND was left running. After a restore from before that, BIND confirmed serial 1. The repeated `primary remove` then used serials 2 to 6 again.

**Cause.** A followed zone does not leap at a restore, and nothing made up for that. The serials that neighbours told of it were ignored.

**Fix.** `DeferredLeaps`. From format 4 a followed zone owes the island's leaps, and the margin past a told serial. It makes them at `primary remove`, or when it is dropped and added from a file. That includes a zone that began to follow after the restore.

**Tests.** `EarlierLifeTest.aFollowedZoneLeapsOnceWhenARestoredIslandTakesItOver`, `soDoesOneThatItBeganToFollowAfterTheRestore` and `aFollowedZoneIsTakenOverPastTheSerialThatANeighbourHolds`.

**Cost.** At an island that was ever restored, `primary remove` raises an unsigned zone's serial by 100 million or more, once. To change primaries with no leap, give `primary add` alone.

**What is open.** Between the restore and the repeated order, the old primary still confirms the old serial, so the script still fails. A signed zone does not leap at the order, and stays at the older serial: `TakeoverTest.aSignedZoneThatIsTakenOverAgainShowsNoOlderSerial` is expected to fail, as `signed-zone-does-not-leap`.
With every disk lost and no neighbour, the island sees just what it would if the zone had never been taken over. Withholding it then would withhold every followed zone after every restore, until an operator's order.
Two things are left to try: withhold the zone while its primary is below a told serial, and keep a note of `primary remove` in the data folder, as for `hide`.
Neither was written. The first does nothing for an island with no neighbour. The second must reach whichever gateway leads before its first check, also one that caught up from a checkpoint, and must lapse at a later `primary add` that a stopped gateway never saw.

**An independent check of the fix reports:** "The script still fails as noted, and the repeated order leaps. I found that `primary remove` then `primary add` now stops following, and that leaps past 2,000 million are capped and repeat serials."

**Ended by `resume` and [ceilings](../serial-ceilings.md).** No primary is followed until `resume`, and the order is repeated before it. A signed zone then waits for a version above its ceiling.
