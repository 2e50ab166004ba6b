# A feed did not go round a hub's planned blackout

Script: `hub_in_planned_blackout_is_not_gone_round`. Found by the check of other checks' suspicions.

**How it showed.** Phobos had a blackout of 14 days in the plan. Four days into it Tharsis lacked an update, though its own link to Earth was open.

**Cause.** `Bypass` counted its six hours from the planned round trip to the hub, which ended after the blackout.

**Fix, tests and cost.** As for [a hub whose contacts have ended](retired_hub_stops_feed_for_good.md).

## What the independent checks tried

The independent check gave a hub a blackout of 14 days, with 300 large transactions waiting, in four mixes of 0.3 and this version. The island went round the hub each time and skipped nothing. With the origin at 0.3 the hub itself took a full copy on the return, which it did not with all three at 0.3.
