# A followed zone from a restored island is refused

Script: `followed_zone_from_restored_island_is_refused`, in checks/mended. Found by the independent check of the fixes for primaries.

**How it showed.** The new island raised `primary-behind`, and the zone missed.

**Cause.** `OwnSerials.handOver` raised the serial to the restore's floor for a followed zone too.

**Fix.** A followed zone that has been confirmed since the restore is handed over at its own serial. One that still awaits its primary is handed over at the floor.

**Test.** `FollowedMoveTest.anIslandThatWasOnceRestoredHandsOverThePrimarysSerial`.

**Cost.** A deed has one serial, so the floor does not move with the zone. If the new island later numbers the zone, it goes on from the primary's serial with no leap.

**What is left.** By reading, a zone that is dropped before its deed is signed is still handed over at the floor.
