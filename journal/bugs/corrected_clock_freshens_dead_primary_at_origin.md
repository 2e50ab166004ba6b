# After a fast clock was set right, a dead primary's zone grew younger at its origin

Script: `corrected_clock_freshens_dead_primary_at_origin`. Found by the independent check of the record. Version 0.3.0 has it too.

**How it showed.** An origin's clock was 60 s fast, its primary died, and the clock was set right. The zone's age ran backwards, and its stale mark was dropped.

**Cause.** The confirmation lay in the future, and the age is the distance from it.

**Fix.** [The fix for a partial replica](corrected_origin_clock_freshens_followed_zone.md) covers it, and its notes have the cost and what remains. With it the script's age rises from 55 s to 105 s, and every answer is stale.

**Test.** `FollowingTest.aConfirmationUnderAFastClockIsNotFreshWhenItsTimeComes`.
