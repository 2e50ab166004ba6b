# After a fast clock was set right, a dead resolver's names stayed at age 0

Script: `corrected_clock_freshens_dead_resolver`. Found by the independent check of the record. Version 0.3.0 has it too.

**How it showed.** A way out's clock was an hour fast, its resolver died, and the clock was set right. 46 s later its names had an age of 0 s, with a bound of 20 s.

**Cause.** The names' confirmations lay in the future, and the zone's was capped at the present.

**Fix.** [The fix for a followed zone](corrected_origin_clock_freshens_followed_zone.md) covers it, and its notes have the cost. With it the script gives a stale answer.

**Test.** `OutsideTest.onlyTheResolverFreshensAZoneOnceAFastClockIsSetRight`.
