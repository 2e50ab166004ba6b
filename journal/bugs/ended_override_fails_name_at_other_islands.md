# An ended override fails its name at other islands

Script: `ended_override_fails_name_at_other_islands`. Found by the independent check of held names. [The mend of ended overrides](ended_override_serves_old_address_as_stale.md) brought it. **Open.**

**How it shows.** Earth's resolver still has an ended override in its cache. Earth withdraws the name's real address, and the contact ends. Mars gets SERVFAIL for the outage, with no ticket.

**Cause.** That reply cannot be told from one for a name that has moved to the override's address.

**Plan.** Withdraw the type only from the island's own hosts until the override's TTL has passed, and from other islands after that. Nothing was tried. The mend stays, since what it prevents is a wrong address.
