# An upgrade before an ordered copy stops the zone

**Found by** the independent check of moves, with `checks/mended/moves/upgrade_before_ordered_copy_stops_zone.py`.

**How it showed.** A zone is hidden, changed and published. A subscriber at 0.7 hears the new list, and is upgraded before the copy is complete. It refuses the copy under `zone-stopped`, until `refill`.

**Cause.** 0.7 stored no mark when the replica left its listing, so `LastApplied.of` credits the old replica to the new listing.

**Fix.** A replica with no stored mark, which is neither held under the zone's listing nor carried, has an unknown listing. Its next copy is taken under `serials-skipped`.

**Cost.** An alarm for a day, although an order made the gap. A silent waiver would also have hidden gaps of moves at 0.7.

**Test.** `UnsureGuardTest.anUpgradeBetweenANewListingAndItsCopyLetsTheCopyIn`.
