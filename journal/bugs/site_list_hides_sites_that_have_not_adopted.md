# `site list` hid sites that had not adopted a restore

Script: `site_list_hides_sites_that_have_not_adopted`. Found by the independent checks of 0.5.0.

**How it showed.** Headquarters said "0 behind" while a site got no changes.

**Cause.** Only the zones of a session in the present epoch were counted.

**Fix.** A subscriber of an earlier epoch is behind, and so is a site that has not been heard since the restore. The first line of `site list --behind` now counts all sites.

**Test.** `FleetOperatorTest.aSiteThatHasNotAdoptedARestoreIsBehind`, which fails without the fix.

A site that lacked only changes to fetched names was [counted later](site-list-ignores-fetched-names.md).

## What an independent check then tried

An independent check ran the script, which passed. A site that held the zone only name by name was also listed as behind before it adopted.
