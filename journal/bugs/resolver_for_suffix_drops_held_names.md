# A resolver for a suffix lost the held names

Script: `resolver_for_suffix_drops_held_names`. Found by the independent check of 4e555b16f.

**How it showed.** After `resolver add com.`, most preloaded names under it missed, at the resolver's island and for a whole outage elsewhere.

**Cause.** The new zone began empty and hid the root's names. Subscribers were told to drop each before the new zone had it.

**Fix.** The names are handed to the new zone with their records. The origin drops a name only with its successor, also in a sweep, and the zone above answers until the successor shows. See [the design](../former-zones.md).

**Cost.** A name has the old resolver's answer until the new one has replied. It crosses the link twice, since it first comes with an age of its own.

**Test.** `ChangedZonesTest.everyNameIsAnsweredThroughout`, `WantedNamesTest.noNameMissesAtAnyMomentOfASplitOrAMerge`, and `PIN_STAYS` in the simulation's story `Resolving`.
