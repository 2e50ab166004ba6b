# A name that was overridden before it came is refused elsewhere

**Open.** W14. Found by reading.

**How it shows.** A name is overridden with its real records while the resolver cannot bring it. Other islands' tickets for it are then answered `refused` for as long as the override stands.

**Cause.** A reply that repeats an override may have come from a gateway, so it is never stored anew.

**Why it is open.** Real denials of other types prove nothing, since [a cache keeps each type apart](removed_override_brings_back_old_address.md). A query for a type that was never asked would pass the cache. But a resolver with two upstream servers could still take the address from a gateway, and the override would leave its island. No mend was built.

**Test.** `OutsideTest.aNameThatWasOverriddenWithItsRealAddressBeforeItCameReachesOtherIslands` is expected to fail.
