# An upgrade before an ordered copy stops the zone

**Found by** the independent check of moves, with `checks/known/upgrade_before_ordered_copy_stops_zone.py`.

**How it showed.** A zone is hidden, changed and published. A subscriber at 0.7 hears the new list, and is upgraded before the copy is complete. It refuses the copy under `zone-stopped`, until `refill`.

**Cause.** 0.7 stored no mark when the replica left its listing, so `LastApplied.of` credits the old replica to the new listing.

**Not mended. The plan:** with no stored mark, credit the listing only if the feed holds the replica under it.
