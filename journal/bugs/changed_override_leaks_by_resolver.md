# An override that had changed leaked by way of the resolver

Script: `changed_override_leaks_by_resolver`. Found by the check of existing DNS servers.

**How it showed.** Earth's resolver had learnt an override from the gateway. Once the operator changed the override, the cached address no longer matched it, was stored as the name's real address, and was pushed to Mars.

**Cause.** `Fetcher.repeatsOverride` knew only the overrides of the moment.

**Fix.** From format 4, `FormerOverrides` keeps a hash of each record that is replaced or removed, for its TTL and a day more, by the island's elapsed time. A reply with such a record counts as a failure, like one with a present override. The day allows for resolvers that raise TTLs or serve expired records.

**Test.** `OutsideTest.anOverrideThatHasChangedStaysOnItsIslandWhileACacheMayHaveIt`, for a change and a removal. Without the fix Mars's ticket was answered with the override.

**Cost.** If a delegated name's real address equals its former override, the name fails for a day after the override has gone. Remembering for ever would shut out any cache, and would make that failure permanent.

## What the independent checks tried

The independent check changed an override that Unbound had cached, removed it, and killed and restarted the gateway. The other island never got an override's address.
