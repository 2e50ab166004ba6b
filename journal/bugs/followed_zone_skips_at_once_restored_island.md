# A followed zone skips serials at a restored island

Script: `followed_zone_skips_at_once_restored_island`, in checks/mended. Found by the independent check of the fixes for primaries.

**How it showed.** Subscribers skipped the serials that the primary gave during the move, and lost the earlier history, with no alarm.

**Cause.** `Check.beginAsHandedOver` gave up at an island that was ever restored, since its lost life may have shown later serials.

**Fix.** The island keeps the date of the deed's ceiling. If that is later than the island's epoch, no earlier life can have had the deed, and the zone begins at the deed's version.

**Test.** `FollowedMoveTest.aRestoredIslandBeginsAtTheDeedsSerialUnlessItsLostLifeMayHaveHadTheDeed`.

**Cost.** One stored field while a zone is awaited. The rule compares two islands' clocks, as the ceilings do. A restore after the deed was signed still skips.
