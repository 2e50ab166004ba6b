# A silent hub cost the islands behind it six hours

K84. The developers had written it down as a limit of the design.

**How it showed.** After a hub fell silent, the zones behind it got no changes for six hours beyond the round trip, however near the hub was.

**Cause.** The wait was one constant, chosen for far hubs.

**Fix.** From format 4 the wait is two more round trips, from 30 minutes to six hours. A shorter wait would have made an island give up its session whenever its own links were cut for an hour. So it leaves only if the way round starts on a link that is not silent.

Where the plan has no way round the hub, no change can arrive by any means, and the zones age.

**Tests.** `SilentHubTest.aSilentHubIsGoneRoundUntilItAnswersAgain` asserted that the update had not come after five hours. It now asserts that the hub is kept for 25 minutes, and that the update has come three hours later, which fails without the fix. `anIslandThatIsItselfCutOffKeepsItsHub` fails without it too.

**Cost.** A hub that is down for over half an hour now costs each island behind it two changes of session.

## What the independent checks tried

The independent check killed a hub for four and a half hours just before a blackout, and the island went round it. With the hub or the origin upgraded too, nothing was skipped. With both at 0.3 the island skipped 300 serials, which it had not done before this fix (`short_hub_outage_skips_serials_of_older_origin`).
