# A token for one zone opened a whole suffix

Script: `zone_token_publishes_whole_suffix`. Found by an independent check of 0.5.0.

**How it showed.** A token for `depot.` gave `publish depot.`. That opened the closed suffix, and Mars read `hr.depot.`.

**Cause.** The route checked the right for the name alone, though that name meant a suffix.

**Fix.** Opening needs the right for the suffix and all below it (`Grant.allowsWithin`). The command carries the names that its caller may not open, so a suffix that closes between the check and the order stays closed.

**Test.** `OrderReachIT.aRemovedSitesSuffixStaysClosedBehindAResolverAndOnlyAWideTokenOpensIt`, with and without `--suffix`.

**Cost.** Such a token must also list `*.SUFFIX`.

**Other orders.** Every route that a limited token may call was read. Only [`rewind`](catalog_token_removes_member_zones.md) also reached other zones. `zone remove` already refuses a resolver's or a primary's zone.

## What an independent check then tried

An independent check tried six tokens on a closed suffix, with and without `--suffix`, and with its name in another case. Tokens for only the zones below it, for the suffix and a narrower or unrelated wildcard, and for the root zone alone were refused. A wildcard above the suffix opened it, and a token for the suffix and its wildcard was accepted.
