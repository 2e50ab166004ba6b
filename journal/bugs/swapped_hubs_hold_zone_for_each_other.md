# Swapped hubs hold a zone for each other

Found by the independent check of the fixes for feeds, with the script `swapped_hubs_hold_zone_for_each_other`. [The fix for KW5](hub_without_islands_skips_serials.md) caused it.

**How it showed.** One plan swapped a hub and its subscriber, and another swapped them back. After `unsubscribe`, both went on taking the whole zone.

**Cause.** The hub asked its former subscriber for that island's own patterns. The subscriber later kept them as those of the departed hub.

**Fix.** When the feed comes through a departed island, at any distance, the patterns that this island or its subscribers have too are taken from that island's. They then end with the real subscription. `status --json` also names the departed islands.

Two other ways were judged from the code. Forgetting a departed island once it is upstream makes the hub skip serials after the swap back.
Having a close say which patterns came from its receiver misses a ring of three hubs.

**Test.** `HandoverTest.hubsThatSwapAndSwapBackHoldNothingForEachOther`, which turns a chain of three round.
The first fix passed it, and failed the script, where `unsubscribe` comes before the old session's second close. The rule now covers such a session too: `norDoTheyIfTheSubscriptionEndsBeforeTheOldSessions`.

**Cost.** The departed island may have had the same pattern for itself. After the `unsubscribe`, its former hub gives the zone up, and takes a fresh copy if that island returns.

**What is left.** If the subscription ends while the hubs are swapped, they hold the zone until `dismiss`. To mend that, each pattern would have to carry the islands that it came through.
`HandoverTest.norDoTheyIfTheSubscriptionEndsWhileTheyAreSwapped` is expected to fail.

## What an independent check then tried

An independent check ran the script on real gateways. It failed twice with the first fix alone, and passed once the rule covered a session that is being closed. Both changes were read, and no fault was seen.
