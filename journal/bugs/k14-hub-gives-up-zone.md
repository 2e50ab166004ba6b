# K14: a hub gives a zone up, and its islands return

Found by reading the promises, which had it as a limit.

**How it showed.** A plan takes away the islands for which a hub held a zone, and a later plan brings them back. The hub takes a new copy. `HandoverTest.aHubThatHasGivenUpAZoneDoesNotMakeAReturningIslandSkip` shows that the returning island could then skip serials too.

**Cause, fix and cost.** Those of [the new upstream's case](new_upstream_skips_blackout_serials.md). The returning island now skips nothing, and without the fix the test saw it install a copy.

**What stayed until 0.6.** The hub itself still starts again from a copy. It does not subscribe to the zone, and in between it has a partial replica like any other island. To spare it that, either the hub would have to take the feed for ever, or the origin keep history for ever, for a plan that may never come. A hub that needs every serial subscribes.

**Why it was thought to have no fix.** Until the second plan comes, a history in which the islands return looks the same as one in which they never do. To skip nothing in the first, somebody must keep every transaction for the hub, with no bound in time. In the second that is a zone held for nobody, or history kept for no subscriber, for ever. The manual promises that both end. Any time limit only moves the second plan past it.

The hub's own skip is [mended too](hub_without_islands_skips_serials.md).

## What the independent checks tried

The independent check's plans took the subscriber away from hubs that held the zone only for it, and later brought it back. It skipped nothing, and a hub that was left held no zone at the end.

The independent check read the argument, and saw no fix that does not keep history without a bound.
