# An ended override brought back an old address

Script: `ended_override_serves_old_address_as_stale`. Also M20. Found by the independent check of 4e555b16f.

**How it showed.** A name moved to the address of its override. Once the override was removed, hosts got the old address for a day, with a stale mark that programs do not see.

**Cause.** The resolver's reply may be a cached override, so it cannot be stored. The held records stayed.

**Fix.** `OverrideFilter.undisputed` withdraws the types in dispute, which then get SERVFAIL. The name stays held and subscribed to, so the real records reach every island as soon as they can be believed. Dropping the whole name was weighed. It would have ended its subscriptions after an hour, and its other types with them.

**Cost.** The type fails for the override's TTL and a day. The first form also [failed other islands](ended_override_fails_name_at_other_islands.md).

**Test.** `OutsideTest.aNameThatMovedToItsEndedOverrideGivesNothingOld`, for an address, an alias and a denial.
