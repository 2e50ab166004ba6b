# A site that was formed from an export never heard of joins

Script: `site_formed_from_export_never_hears_of_joins`. Found by the independent checks of 0.5.0.

**How it showed.** It refused the names of later sites, and kept a removed one.

**Cause.** Headquarters spared it the statements, but it held no excerpt, so it had no areas and sent no wish.

**Fix.** A site's first life is owed a briefing, as every later one was.

**Test.** `FleetOrdersTest.aSiteThatIsFormedFromAnExportMissesTheNamesOfLaterSites`, which fails without the fix.

**Cost.** At most one more briefing for a new site.

## What an independent check then tried

An independent check ran the script, which passed. A site that had been formed from an export at 0.5.0 still refused the names of a site that joined after the upgrade: `upgrade_leaves_site_from_export_unbriefed`.
