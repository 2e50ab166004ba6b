# Removing a resolver lost names that another covered

Script: `resolver_remove_drops_held_names`. Found by the independent check of 4e555b16f.

**How it showed.** After `resolver remove com.`, most preloaded names missed for a whole outage, though the root's resolver served them.

**Cause.** The origin erased the names, and each island removed its replica as soon as it heard.

**Fix.** The origin hands the names over, and every island keeps the replica as a former zone until their successors have come. See [the design](../former-zones.md).

**Cost.** As for [an added resolver](resolver_for_suffix_drops_held_names.md). The same apex cannot be added again until the handing over has ended, which is at once for up to 500 names.

**Test.** `ChangedZonesTest`, `FormerZonesTest`, and `PIN_STAYS` in the simulation's story `Resolving`.
