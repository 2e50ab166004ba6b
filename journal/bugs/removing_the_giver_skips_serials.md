# Removing a zone's old island skipped serials

Script: `removing_the_giver_skips_serials`. It has no id. Found by the independent check of a fleet's operation.

**How it showed.** A site was removed after its zone had moved to headquarters. A subscriber that was away skipped 30 serials, and nothing said so.

**Cause.** Only the giver keeps the tail.

**Fix.** Only an order that says so may skip a serial. The taker refuses `site remove` and `party remove` of the giver while the zone has followers, unless it is given `--accept-loss`. The script now takes that refusal, requires every serial, and then requires the removal to work.

**Test.** `PartingTest.theTakerHoldsBackTheGiversRemovalUntilEverySubscriberHasItsTail`, which fails without the fix.

**Cost.** The removal waits for the last follower, even one that lacks nothing.

**Not built.** A taker that was the hub could keep the tail itself. That helps no other taker, and a subscriber drops a removed origin's replica before it could ask.

**What is left.** An authority that is not the taker does not know the followers, and removes the giver unasked: "giver-removed-by-a-third-island" in `PartingTest`. Nor is a removal refused before the taker has published the zone.

Two ways for a third island were ruled out by reading:

- It could refuse while the taker's list names a first copy, or the giver's a tail. But those travel only with a list that adds or removes a zone, so the refusal would outlast the last follower, often for good. Nor need it follow either list.
- It could refuse the removal of every island that ever signed a deed for another. That would never end either.

Both would make `--accept-loss` the usual order, so that it no longer said that something is lost. A fix needs a question to the taker, which 0.5 cannot answer, and a removal that waits for the reply.

## What an independent check then tried

An independent check saw the removal refused, the ship get every serial, and the removal then succeed. With a ship of 0.5.0 the refusal also ended at its return. That ship skipped the serials, as the guide to moving says.
