# A hub's reply of an old epoch stopped an outpost for good

Seed 72003156 found it, and `hubs_reply_of_old_epoch_stops_outpost_for_good` showed it on real processes. After its origin's restore, an outpost never took another reply.

**Cause.** From `adopt` on, a hub said that it could serve, though it still held the old epoch. An outpost that had the new one parked the hub's reply until its epoch was accepted, and all later replies queued behind it.

**Fix.** A hub is unsettled until it holds the offered epoch. An outpost leaves a hub whose next parked reply is of an earlier epoch than its own list. That also frees one that is stuck already, or whose hub runs 0.7.

**Cost.** Between `adopt` and the origin's next list, a hub answers no outpost.

**Tests.** `HubAnswersTest.aHubThatHasAdoptedAnEpochServesNobodyUntilItHasThatEpoch` and `anOutpostThatHasParkedAReplyOfAnEarlierEpochLeavesItsHub`.
