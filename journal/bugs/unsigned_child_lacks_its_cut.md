# A validator fails an unsigned zone whose signed parent is not held (W13)

It was left over from [the design of wanted names](../wanted-names.md), and is still open. In a blackout, the DS query for an unsigned zone that is held whole misses, so a validating resolver fails all its names.

**Cause.** A whole replica's needs include the cut above it only if some zone on the way is known to be signed. A partial replica tells that only by a verdict that it holds.

**Weighed, and not built.** Fetching the parent's apex for every whole zone would tell. But every such subscriber would then hold a fetched name, and its idle link would carry replies' heartbeats, signed parent or not. A flag in the zone list that says "signed" costs nothing, but changes the signed listing.

**Test.** `UnsignedChildTest` is expected to fail.
