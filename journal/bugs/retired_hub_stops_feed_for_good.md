# A feed stayed with a hub whose contacts had ended

Script: `retired_hub_stops_feed_for_good`. Found by the check of links, feeds and misses.

**How it showed.** Luna's contacts ended as planned. Tharsis kept Luna as its upstream, and its zone went stale while misses crossed an orbiter in a second. Contacts that had not yet begun did the same.

**Cause.** The upstream follows typical latencies, whatever the date. `Bypass` went round a hub only after a planned round trip, and there was none.

**Fix.** From format 4, `HubGaps` asks the plan once an hour how much later a change would come through the hub than by the quickest way. At six hours or more the island takes the feed from the origin, and at an hour or less it returns. It changes over by the usual handover, so no serial is skipped.

A gap of under a day that comes again within two days is waited out, or a hub with daily passes would be left and rejoined every day. While the hub is out of reach its old session is not closed. The close would arrive just before the island returned, and the hub would drop the zones that it holds only for that island.

**Tests.** `SilentHubTest.aHubIsGoneRoundWhileThePlanHasNoContactsForIt` has contacts that end, that begin late, and that pause for 12 hours or two weeks. Without the fix the update does not arrive. It also sees that neither hub nor island takes a full copy on the return. `aHubIsKeptThroughItsDailyGaps` guards the other side. The simulation's `Absence` draws such plans. Of ten seeds with a hub that were run without the fix, the three that drew a planned absence all failed (160, 208 and 233).

**Cost.** Each change of upstream costs a round trip to the origin. Meanwhile the origin serves the island itself, even if another hub would do.

**Rejected, and wrong guesses.**
- A tree of upstreams that changes with the date. An origin must know which islands may be behind a lost hub, and two islands whose clocks differ could each take the other for its upstream. Going straight to the origin has neither trouble, since any custodian carries the packets.
- The first test's later contacts repeated only after 20,000 days. That added minutes of typical wait, so the hub was never the plan's choice, and the island rightly did not return to it.

## What the independent checks tried

The independent check read the rule and ran it for a planned blackout, in which the island skipped nothing. It did not run contacts that end for good.
