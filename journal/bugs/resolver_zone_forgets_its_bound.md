# A resolver's zone forgot the bound that was set

Script: `resolver_zone_forgets_its_bound`. Found by the independent check of the clients and connectors. Version 0.3.0 has it too.

**How it showed.** After `zone set . --stale-after 20`, hiding another zone put the bound back to two days, so old answers stayed fresh. The upgrade from 0.3.0 did the same.

**Cause.** The bound is stored in the zone and in its `WayOut`. `Outside.advance` wanted only a new serial, but copied the `WayOut`'s bound over the zone's. `followed_zone_forgets_its_bound` was the same mistake.

**Fix.** From format 4, and on entering it, `advance` keeps the zone's bound. Only `resolver add` writes the `WayOut`'s. The list of resolvers shows the zone's bound too.

**Test.** `OutsideTest.aBoundThatWasSetOutlastsTheUpgradeAndAHiddenZone`.

**Cost.** None. In format 3 the old result stays, as all members must agree on it.

**An independent check reports:** "I set a 10 s bound on 0.3.0, upgraded, hid and published, and the bound was still listed and still marked answers stale."
