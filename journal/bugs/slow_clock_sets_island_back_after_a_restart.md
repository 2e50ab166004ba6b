# One slow clock set the island back once it had run alone for 30 seconds

Script: `slow_clock_sets_island_back_after_a_restart`. Found by the independent check of [the fix for one slow clock](one_slow_clock_sets_island_back.md), which missed this case.

**How it showed.** Two of three gateways run after an outage of three days, and one is set back by two. The other is then down for 35 s.
When it was back, the island's time had gone back by two days. The stale mark was dropped, and the right clock was blamed.

**Cause.** A gateway that has counted time that the others missed makes the elapsed time leap. The offset may have stood in for that time, so `AgreedTime.after` lowered it to that gateway's own, on its one vote.

**Fix.** From format 4 the offset falls by no more than the leap. It does not fall at all if that gateway has reported since the offset last rose.
The check proposed the first rule. By reading, that alone still loses as much time as the sound gateway was down for.

**Tests.** `ClockTest.aSlowClockThatRanAloneDoesNotSetTheIslandBack`, whose island was two days behind without the fix, and `IslandClockTest.aLeapTakesBackOnlyTheOffsetThatMayHaveStoodInForIt`, which covers format 3 too.

**Cost.** None is known.
