# An island follows a forward step that its gateways ran through

KW20, with KO24. Test id: `most-clocks-step-forward`. Found by reading [the limits](../limits-without-a-fix.md), and **still open**.

**How it shows.** Most clocks are set three days ahead, and fresh answers are marked stale. `wrong-clock` is raised.

**The attempt.** We made `IslandClock.read` leave out each forward step that the process had seen on its monotonic timer. The test then passed.
But five cases of `ClockTest` failed, in which clocks start slow after an outage and are then set right. The island ignored that correction too, so its time stayed behind, and old answers would pass for fresh. The change was taken back.

**Why no rule tells them apart.** A wrong step, the correction of a clock that started slow, and the waking of a suspended machine all move the wall clock and not the timer. Following makes ages too high in the first case. Not following makes them too low in the others, and misses contacts.
Only a time from outside the island could decide. The same holds for [the alarms of KO24](corrected_slow_clock_keeps_alarm.md).

**Test.** `ClockTest.clocksThatStepForwardUnderRunningGatewaysMarkNoFreshAnswerStale` is expected to fail.
