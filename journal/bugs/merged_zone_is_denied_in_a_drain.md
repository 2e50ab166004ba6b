# A zone that was merged into its parent was denied during a drain

Script: `merged_zone_is_denied_in_a_drain`. Found by the independent check of the clients and connectors.

**How it showed.** Earth added a child zone's records to the parent, and then removed the child. Mars dropped the child at once, and denied its names from an old copy of the parent until the backlog had drained.

**Cause.** The zone list goes ahead of all transactions, and a dropped zone's names fell to the zone above whatever its sequence.

**Fix.** `Remnants`. In format 4, a dropped zone leaves an empty partial replica while the whole zone above is behind that list. Its names get tickets.

**Test.** `MissesTest.aRemovedZonesNamesAreNotDeniedWhileTheZoneAboveCatchesUp`, with a whole child and a partial one. Without the fix the name got NXDOMAIN.

**Cost.** Names of a removed or hidden zone miss, and are not denied, until the zone above has caught up.

**A failed attempt.** The first version removed all spent remnants in one log entry, and `LongListTest` saw 2,118 zones change at once. Many now go in slices. That test also requires that an adoption drops a zone at once, so a new epoch left no remnant. That was [mended later](merged-zone-in-adoption.md).

**Rejected.** Withholding the zone above would make all its names miss for a whole drain. Serving the child meanwhile would go on showing a zone that may have been hidden.

## What the independent checks tried

The independent check merged one zone and hid another during a drain, and killed the subscriber in the midst. Both tickets were answered rightly, and in a second run each name was requested only once. A merge into another island's zone was still denied (`zone_merged_across_islands_is_denied`).
