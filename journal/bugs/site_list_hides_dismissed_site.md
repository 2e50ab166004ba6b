# `site list` hid a dismissed site

Script: `site_list_hides_dismissed_site`. Found by the independent check of the fixes to joins.

**How it showed.** A site that was off and lacked a change counted as current once it was dismissed.

**Cause.** The list counted the feeds' subscribers, which `dismiss` drops.

**Fix.** The time of a dismissal is stored, and the site is behind until it is heard after that, as after a restore.

**Test.** `FleetOperatorTest.aDismissedSiteIsBehindUntilItIsBack`, which fails without the fix. It also failed a first attempt, which passed over sites that had never been heard.

**Cost.** One small row for each dismissed island. The site is not listed for the round trip between being heard and subscribing again.

## What an independent check then tried

An independent check ran the script, which passed. A running site that was dismissed did not stay in the list.
