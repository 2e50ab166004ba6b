# Additions released a catalog's held removal

Script: `additions_release_held_catalog_removal`. Found by the check of existing DNS servers.

**How it showed.** A catalog of ten zones was generated with ten other names. The removal was held, and the ten were added. At the catalog's next serial the first ten were "only half", and were removed from every island with no confirmation.

**Cause.** `Departures.mustHold` judged each version afresh, and counted the members that had come with the mistake.

**Fix.** From format 4 the hold is logged before the additions that came with it, and members that join while it stands are noted. A removal must then pass both with and without them. In every format, a hold also stays while its example is still leaving and no fewer are. That covers holds from before the upgrade, whose newcomers are unknown.

**Test.** `CatalogTest.membersThatCameWithAHeldRemovalDoNotReleaseIt`, in formats 3 and 4, with a restart. All three cases fail without the fix.

**Cost.** A row for each member that joins during a hold. A removal that was held only because of others in the last 24 hours no longer goes through by itself a day later.

**Ways not taken.** The rule about the example is not enough alone: a catalog that gets one real member back would lose the other eight. Holding every removal while a hold stands would make a mended catalog need a confirmation, to drop the wrong names.

**A variant that the first fix missed.** `catalog_added_again_releases_held_removal`: `primary remove` and `primary add` of the catalog forgot who the newcomers were. They are now kept until a version of the catalog is taken with no hold (`CatalogTest.aHeldRemovalIsHeldAgainWhenItsCatalogIsFollowedAgain`).

## What the independent checks tried

The independent check held a removal that came with an addition in a half-upgraded island, and the hold outlasted restarts, a gateway's going back and the upgrade. Removing the catalog and adding it again, while it was still wrong, released the removal (`catalog_added_again_releases_held_removal`).

The independent check of the repair ran the script again, and all ten zones stayed. With three catalogs, a removal of most members was still held, and went through once it was confirmed.
