# A move skips serials at a subscriber

Found by the independent check of moves, with the script `move_skips_serials_at_subscriber`.

**How it showed.** A zone took ten updates and moved while a subscriber's link was down. The subscriber went from serial 1 to 11 by a full copy.

**Cause.** The zone's cursors went with its listing, and its history with the receipt. The new origin knew of no subscriber, so its own first updates were skipped too, even at a subscriber that had been current.

**Fix and cost.** See [the decision](../subscribers-through-a-move.md).

**Tests.** `PartingTest`, with large transactions, hubs, restarts, a lost tail and a fork. With `Partings` taken out of the heartbeat, 15 of its cases fail.

## What an independent check then tried

An independent check moved a zone between real gateways while a subscriber or its hub was cut off, with the old origin, the new origin or a third island as the hub, and once moved it back. The subscriber had every serial, also when it was restored in the gap or while it awaited the tail, and `refill` ended a wait for an old origin that was out of reach. With 0.5.0 as the old origin, new origin, hub or subscriber, the subscriber caught up and went on with no lasting alarm, but skipped serials. A short run of the second record, with a move, kills and link cuts, broke no rule.
