# A new site began below a removed site's serial

Script: `site_that_replaces_another_starts_below_its_serial`. It has no id. Found by the independent check of a fleet's operation.

**How it showed.** Its zone began at serial 1, and missed under `older-serial` wherever the old one was known.

**Cause.** Papers had ceilings only for the giver's own former zones. Where nobody holds the suffix above, there are no papers at all.

**Fix.** Papers now cover every apex that the giver has shown. `site add` also begins the first zone a million above the last serial that headquarters showed, since other sites may have seen later ones. If it showed none, the zone begins at the date in minutes.

**Test.** `StandingTest.aZonePassesTheSerialThatARemovedIslandHadShown` and `OrderReachIT.aSiteWithARemovedSitesSuffixBeginsAtAHighSerial`, each of which fails without the fix.

**Cost.** None.

**What is left.** A high serial that headquarters never saw, or a further zone under a suffix that came from nobody, still raises `older-serial`. No older serial is shown.

## What an independent check then tried

An independent check ran the script, and also replaced a site twice where nobody holds the suffix above. The serial rose by a million each time, and another site resolved the newest names. In that case the new site starts under `suffix-closed`, and needs `publish --suffix`.
