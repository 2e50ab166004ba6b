# A resolver that came back cost held names

Script: `recovering_resolver_drops_held_names`. Found by the check of existing DNS servers.

**How it showed.** After a long outage, names whose last query timed out just after another had succeeded were dropped, and refused for an hour.

**Cause.** That counted as "fails while others work", and the whole outage as the name's own time of failing.

**Fix.** [Held names are no longer dropped](failing_outside_name_is_dropped.md). New names had the same mistake, which refused their tickets. A success now counts against a name only if it came before the failed look began.

**Test.** `OutsideTest.aResolverThatReturnsCostsNoNameAndNoTicket`, which fails without the fix.

**Cost.** A new name that is really broken is given up one retry later.

## What the independent checks tried

The independent check ran the script again, and none of 60 held names was dropped. It read the new rule for new names, and found no fault in it.
