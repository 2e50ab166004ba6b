# A validator fails an unsigned zone whose signed parent is not held (W13)

It was left over from [the design of wanted names](../wanted-names.md), and is still open. In a blackout, the DS query for an unsigned zone that is held whole misses, so a validating resolver fails all its names.

**Cause.** A whole replica's needs include the cut above it only if some zone on the way is known to be signed. A partial replica tells that only by a verdict that it holds.

**Tried, and not kept.** `ProofNames.of` was made to take a partial zone above a whole one for signed until its apex is held. `UnsignedChildTest` then passed. But every subscriber of a child zone holds fetched names, and its idle link carries replies' heartbeats, signed parent or not. Of four classes of tests, one count of held names failed. The tests of idle and capped links were not run with it. So a fix is possible, and needs those, or a way to let the names go again.

A flag in the zone list that says "signed" costs nothing, but changes the signed listing.

**Test.** `UnsignedChildTest` is expected to fail.
