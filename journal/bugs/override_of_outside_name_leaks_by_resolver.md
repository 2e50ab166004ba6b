# The override of an outside name leaked by way of the resolver

Script: `override_of_outside_name_leaks_by_resolver`. Found by the independent check of the clients and connectors. Version 0.3.0 has it too.

**How it showed.** The site's resolver forwarded an overridden outside name to the gateway, and was also the way out. Mars served the override as the real address.

**Cause.** `OverrideFilter.repeatsOverride` passed every name whose nearest zone was the resolver's own, as if no resolver would ask the gateway about those.

**Fix.** The exemption is gone.

**Test.** `OutsideTest.theOverrideOfAnOutsideNameStaysOnItsIsland`.

**Cost.** An override that repeats a real record of an outside name cannot be told from a leak. The name then fails for other islands, until a day after the override has ended. Delegated names already had this cost.
