# A restart made old outside names fresh

Script: `restart_makes_old_outside_names_fresh`. Found by the check of existing DNS servers.

**How it showed.** Earth's gateway and resolver lost power, until Mars marked a name stale. When the gateway alone came back, Mars's answer became fresh, though nobody had confirmed it.

**Cause.** A resolver's zone had no age until a look failed, and then aged from that failure. The time in which no leader looked was forgotten.

**Fix.** From format 4 the zone stores a time, as a followed zone does: the oldest confirmation among its names. The leader keeps each name's time in memory, and logs the oldest when it has moved by a sixteenth of the bound, or a minute. A new leader starts every name at the stored time. Only a look that succeeded moves it, so no fault can.
A name is now looked up at least four times in the bound. Otherwise one with a long TTL would make the zone stale while all was well.

**Test.** `OutsideTest.theTimeInWhichNoLeaderLookedCountsTowardsTheAge`. Without the fix both islands gave the name as fresh. `aNameIsRefreshedByItsTtlWithAFloorAndOnlyAChangeIsASerial` now opens its zone with a longer bound, so that its counts stay as they were.

**Cost.** A sound zone shows an age of up to a quarter of its bound, 12 hours by default, even for a name that has just come. In a blackout it goes stale that much sooner. There is one log entry a minute for each resolver.

**Way not taken.** Counting a name as current for its whole TTL keeps a sound zone's age at nil. But an island that was cut off would then give, as fresh, records that are up to a day past the bound.

**A bug that the fix caused.** `shorter_bound_makes_sound_resolver_stale`: after `zone set` shortened the bound, the names kept their old timers, and a sound zone went stale. The same mistake had just been mended for primaries. A new bound now starts the lookups afresh (`OutsideTest.aShorterBoundBringsMoreFrequentLooks`).

## What the independent checks tried

The independent check ran the script again, and restarted and upgraded gateways while names were failing; no stale name became fresh. It found that a bound shortened by `zone set` now made a sound zone stale until the old timers ran out (`shorter_bound_makes_sound_resolver_stale`).

The independent check of the repair ran the script again, and the zone stayed fresh under the shorter bound.
