# A flood of misses gets updates refused on small gateways

Script: `flood_of_misses_refuses_updates_on_small_gateways`. Found by the independent check of overload.

**How it showed.** At 256 MiB, updates waited 10 to 25 s behind the flood's folds, until the waiting calls had used their memory and more got 429.

**Cause.** As in [the flood from many hosts](flood_from_many_hosts_refuses_local_lookups.md). With no optimising compiler, one fold took over a second. The peers also folded a slow gateway's batches again, once those were 5 s old.

**Fix.** A flood's folds are sized to take 200 ms. A peer folds for an issuer only if that is silent, or has folded nothing for 5 s. Our first pacing, by a fixed count, made this case worse: 37 refusals in place of 2. [The design](../pace-of-the-slowest.md) has each step.

**Cost.** The same as there. The elections that the finder saw did not show in any run, before or after.

**Test.** `TrailingGatewayTest.aFloodPilesUpNoFoldsBehindASlowLog`. The rule for a slow issuer has no test of its own.
