# A followed zone forgot the bound that was set

Script: `followed_zone_forgets_its_bound`. Found by the check of existing DNS servers.

**How it showed.** `zone set --stale-after 5` succeeded on a followed zone. The next confirmation put the bound back to two days, so old answers were not marked stale.

**Cause.** The bound was stored twice, in the zone and in its `Source`, and each confirmation copied the source's over the zone's.

**Fix.** From format 4 the zone's bound stands. The source's is written only when an operator states it: by `primary add` of that zone, or by giving its catalog another bound. The checks are timed by the zone's bound, and `zone set` has the zone checked at once. Without that, a shorter bound would have left the zone stale until the old timer ran out.

**Tests.** `FollowingTest.aBoundThatWasSetStaysAndIsKeptByMoreFrequentChecks` and `CatalogTest.aMembersOwnBoundOutlastsAChangeOfItsEntry`. Both fail without the fix.

**Cost.** One SOA query for each `zone set`.

**Way not taken.** Writing the new bound into the `Source` fails for a catalog's member: it would then differ from what the catalog gives, and the catalog's next version would put it back.

## What the independent checks tried

The independent check ran the script again, and the bound stayed. It found the same need in a resolver's zone, where a shorter bound from `zone set` left the old timers and so made a sound zone stale (`shorter_bound_makes_sound_resolver_stale`).
