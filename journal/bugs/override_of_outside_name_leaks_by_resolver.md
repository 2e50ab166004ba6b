# The override of an outside name leaks by way of the resolver

Script: `override_of_outside_name_leaks_by_resolver`. Found by the independent check of the clients and connectors. Version 0.3.0 has it too. **Fixed at the second attempt; see the end.**

**How it shows.** The site's resolver forwards an overridden outside name to the gateway, and is also the way out. Mars serves the override as the real address.

**Cause.** `OverrideFilter.repeatsOverride` passes every name whose nearest zone is the resolver's own, as if no resolver would ask the gateway about those.

**What was tried.** Without that exemption the leak ended. But an override that pins a real address cannot be told from a leak, so the name then failed everywhere until a day after the override had ended (`ended_pin_blocks_name_on_own_island`). Beside an island of 0.3, one such override made the whole zone stale. That takes only plain use, and the leak takes an unusual resolver, so the exemption is back.

**Left to try.** A set with a record that no override had is real, and so is a record that was held before the override began.

**Tests.** In `OutsideTest`, `theOverrideOfAnOutsideNameStaysOnItsIsland` is expected to fail, and `aNameResolvesOnceAnOverrideThatRepeatedItHasEnded` guards against that fix.

**An independent check reports:** "I forwarded AAAA and CNAME overrides through BIND with Mars on the new build and 0.3.0 (no leak), and pinned and unpinned a real address, which found the regression ended_pin_blocks_name_on_own_island."

## The second attempt

A reply that equals an override has two histories: the resolver asked the gateway, or the override pins the real address. So it may confirm nothing, and the exemption is gone again. What failed before was the plain use, which four things now protect.

| change | without it |
|---|---|
| `override set` first fetches the name, and waits up to 3 s | A pinned name has no real records to keep, and fails until a day after the pin. |
| an overridden name is never dropped as unused | Nothing reads it, so it would be gone after 45 days. |
| a set with any record that no override had is real | Pinning one address of several would age the name. |
| such a reply does not count towards `resolver-failing` | The retries of one pin make five failures in a row within 15 s. |

`FormerOverrides` now also remembers the name. A cached denial with the gateway's SOA is then not believed just after the override has ended.

**Way not taken.** A reply that equals both the override and the held records leaks nothing, and could count as a confirmation. But behind a forwarding resolver it would keep an address fresh for ever after the real one had changed.

**Tests.** Five in `OutsideTest`. `theOverrideOfAnOutsideNameStaysOnItsIsland` was expected to fail on 0.4.0. The simulation's story `Overriding` has a resolver that forwards to the gateways, and no island may ever hold an address for the name.

**Cost.** A name that is pinned to its real address goes stale at other islands, and stays so until a day after the pin. If it could not be fetched first, they get an error in that time. `override set` tells the resolver the name.
