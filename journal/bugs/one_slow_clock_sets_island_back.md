# With one gateway away after an outage, one clock that was set back moved the island's time

Script: `one_slow_clock_sets_island_back`. Found by the record that was judged against every promise.

**How it showed.** Tharsis has three gateways and a replica of Earth's zone, and no link. It is without power for three days. Two gateways come back with right clocks, and rightly mark the replica stale. Then the clock of one of them is set back by two days. The whole island's time goes back by two days. The gateway whose clock is right drops the stale mark, understates the age, and raises `wrong-clock` about itself, while the one that is wrong raises nothing.

**Cause.** The absent gateway's offset, from before the power cut, counted as a vote for an earlier time. Forgetting it is not enough: of two known clocks, the rule took the lower.

**Fix.** From format 4, offsets that the island's time has left behind are forgotten, and a running gateway reports its own again. The time goes back only as far as a majority of the clocks have.

**Tests.** `ClockTest.anAbsentGatewayDoesNotHelpOneSlowClockToSetTheIslandBack`, in which the age fell from three days to one without the fix, and `IslandClockTest.oneOfTwoClocksSetsTheIslandBackOnlyInFormat3`.

**Cost.** If both running gateways of three stepped forward wrongly, both must be set right before the time comes back.

## What the independent checks tried

The independent check cut the power of sound islands for three days, half upgraded and in format 4 with two gateways of three, and they answered and took updates within about 5 s of starting. It found that one slow clock still set the time back once the other running gateway had been down for 35 s (`slow_clock_sets_island_back_after_a_restart`).
