# An island behind a former site missed joins

Script: `island_behind_former_site_misses_joins`. Found by the independent checks of 0.5.0.

**How it showed.** A site got a second link, to a boat. The boat never heard of a join or a removal that the site had been spared, and refused the new names for good.

**Cause.** The site learnt of them from a briefing, which is never passed on. The boat is sent only the site's log.

**Fix.** The complete briefing carries the authority's statements, and the site begins its log anew with them. Headquarters writes it as soon as the plan shows the second link. See [the rule](../what-a-party-was-spared.md).

**Test.** `FleetOrdersTest.anIslandBehindAFormerSiteHearsOfAJoinThatARetiredKeySigned`, which fails without the fix. `JoinsTest` draws such islands.

**Cost.** The log crosses a former site's link once or twice, also once after the upgrade.

## What an independent check then tried

An independent check ran the script, which passed. It also put an island behind a site, with only headquarters or only the sites upgraded, and then gave joins, a removal, a move and a key rotation under 10% loss. The island listed the same parties as headquarters.
