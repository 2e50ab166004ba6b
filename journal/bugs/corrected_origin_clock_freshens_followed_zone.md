# A fast clock that is set right makes a followed zone look fresh

Script: `corrected_origin_clock_freshens_followed_zone`. Found by the independent check of [the fix for a fast clock](fast_origin_clock_freshens_followed_zone.md). Version 0.3.0 has it too.

**How it shows.** The origin's clock is set right while its primary is still dead. Each miss then makes the zone fresh at a partial replica, while the origin says that it is stale.

**Cause.** The last confirmation lies in the future, and `ReplyReader.seal` caps it at the reply's arrival.

The origin itself would have called the zone fresh when that time came. A resolver's zone had the same mistake: its oldest confirmation was capped at the present, so it stayed fresh with a dead resolver.

**Fix.** A confirmation that is over 30 s in the future is dated at least twice the bound ago (`ZoneInfo.credibleAt`). From format 4 the origin states that time in its seals, and stores it at the primary's next failed check, from where it reaches whole replicas.
A resolver's names are dated likewise, and looked at again at once. The fix is at the origin, since a rule at the receiver would hold only until the false time came.

**Test.** `FastOriginTest.aMissDoesNotFreshenItOnceTheClockIsSetRight`, `FollowingTest.aConfirmationUnderAFastClockIsNotFreshWhenItsTimeComes` and `OutsideTest.onlyTheResolverFreshensAZoneOnceAFastClockIsSetRight`.

**Cost.** The stated age is made up. After a clock is set back, a zone with a sound source can be marked stale until its next confirmation arrives.

**Whole copies** (`copy-after-a-corrected-clock`). The origin's list kept the future time until the primary was next checked, so a whole copy that was taken meanwhile looked fresh.
From format 4 the list states the same time as the seals. The first heartbeat after a clock is set back goes through the whole list once to find such zones.
`FastOriginTest.norDoesACopyBeforeThePrimaryIsNextChecked` shows it. `aCopyThatIsHeldStaysStaleUntilThePrimaryConfirmsIt` passed before too, and guards the way back to fresh.

**What is open.** An origin of 0.3 states the future time throughout (`corrected-clock-of-older-origin`, in `FastOriginTest`).
If the primary has been dead for longer than the clock was ahead, nothing lies in the future, and the age is too low by the clock's error.

**An independent check of the fix reports:** "Both scripts of the record pass. After a clock three days fast was set right, dead sources read stale at the origin and at whole and partial replicas within 16 s, and fresh within 8 s of their return."

**An independent check of the fix reports:** "With a clock set back an hour while the origin ran, a new whole copy of a zone with a dead primary read stale at once, where before the fix it read fresh for about 10 s. A zone with a live primary read stale at its replica for about 10 s, and then stayed fresh."
