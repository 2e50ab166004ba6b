# The override of an outside name leaks by way of the resolver

Script: `override_of_outside_name_leaks_by_resolver`. Found by the independent check of the clients and connectors. Version 0.3.0 has it too. **Open: the fix was undone.**

**How it shows.** The site's resolver forwards an overridden outside name to the gateway, and is also the way out. Mars serves the override as the real address.

**Cause.** `OverrideFilter.repeatsOverride` passes every name whose nearest zone is the resolver's own, as if no resolver would ask the gateway about those.

**What was tried.** Without that exemption the leak ended. But an override that pins a real address cannot be told from a leak, so the name then failed everywhere until a day after the override had ended (`ended_pin_blocks_name_on_own_island`). Beside an island of 0.3, one such override made the whole zone stale. That takes only plain use, and the leak takes an unusual resolver, so the exemption is back.

**Left to try.** A set with a record that no override had is real, and so is a record that was held before the override began.

**Tests.** In `OutsideTest`, `theOverrideOfAnOutsideNameStaysOnItsIsland` is expected to fail, and `aNameResolvesOnceAnOverrideThatRepeatedItHasEnded` guards against that fix.

**An independent check reports:** "I forwarded AAAA and CNAME overrides through BIND with Mars on the new build and 0.3.0 (no leak), and pinned and unpinned a real address, which found the regression ended_pin_blocks_name_on_own_island."
