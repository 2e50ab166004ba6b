# A site under another island's suffix could not be formed

Script: `site_under_another_islands_suffix_cannot_form`. Found by the independent checks of 0.5.0.

**How it showed.** `site add` succeeded and the holder gave the names up, but the gateway never started.

**Cause.** The site's file was cut before the holder's deed came, and its folder had a first zone for that suffix.

**Fix.** `site add` refuses, and says to add the site with another suffix and then move this one.

**Test.** `FleetOrdersTest.aSiteIsRefusedASuffixThatAnotherIslandMustSignOver`, which fails without the fix. `DirectoryIT` gives the command.

**A failed attempt.** The refusal was first in the replicated command. `UnknownSitesTest` adds such a site and forms it after the deed, which is sound, so the route makes the check.

## What an independent check then tried

An independent check gave suffixes under an island, under a site and equal to a site's, and each was refused. The advice in the refusal worked with the same output folder. A site at one of headquarters' own zones was formed, and awaited that zone.
