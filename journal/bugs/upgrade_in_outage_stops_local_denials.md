# An upgrade in an outage stopped a local zone's denials

Found by the independent check of moves, with the script `upgrade_in_outage_stops_local_denials`.

**How it showed.** A name that a site's local zone lacked got a ticket until the link was back.

**Cause.** 0.5.0 watched the area's sites by a pattern. The rule for cuts wants the same wildcard answered by name.

**Fix.** A wildcard counts as answered if the last wish had it as a pattern, and headquarters has acknowledged that wish and answered its names.

**Test.** `UnknownSitesTest.aLocalZoneOverSitesThatAreWatchedAlreadyNeedsNoLink`.

**Cost.** If the link fails between that acknowledgement and the briefing that follows it, the site denies as 0.5.0 did.

The first try changed nothing: the claims were worked out before the question was put, and not again.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. Local wildcards under headquarters' suffix, another site's suffix and no suffix all answered after an upgrade in an outage.
