# With one gateway away after an outage, one clock that is set back moves the island's time, and stale marks vanish

Script: `one_slow_clock_sets_island_back`, in `checks/known/`. Found by the record that was judged against every promise. **Open.** No fix has been tried yet.

**How it shows.** Tharsis has three gateways and a replica of Earth's zone, and no link. It is without power for three days. Two gateways come back with right clocks, and rightly mark the replica stale. Then the clock of one of them is set back by two days. The whole island's time goes back by two days. The gateway whose clock is right drops the stale mark, understates the age, and raises `wrong-clock` about itself, while the one that is wrong raises nothing.

**Cause, from reading.** AgreedTime.after keeps the offset that the absent gateway reported before the power cut, and counts it as a vote for an earlier time. The floor has not yet risen, as the new offset has stood for under a day.
