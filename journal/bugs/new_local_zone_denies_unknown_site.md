# A new local zone denied an unknown site

Found by the independent check of zones and names, on real processes, with the script `new_local_zone_denies_unknown_site.py`. It is KW12.

**Cause.** The sites below were asked for, but not awaited.

**Fix.** The site also asks for the area's wildcard, and denies nothing until that is answered.

**Test.** `UnknownSitesTest.aNewLocalZoneDeniesNothingUntilItsSitesAreKnown`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check upgraded a site with a local zone over other sites, while headquarters stayed at 0.5.0. With the link up, the zone denied absent names afterwards. Upgraded in an outage, it gave tickets for them until the link was back, though it knew the sites already (`upgrade_in_outage_stops_local_denials`).
