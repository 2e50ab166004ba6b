# A hub that came back made an island skip serials

Script: `returning_hub_makes_island_skip_serials`. Found by the check of other checks' suspicions.

**How it showed.** Tharsis had gone round a silent hub. The hub came back just before a blackout, heard that Tharsis had left, and gave up the zone. Tharsis returned to it, and skipped the blackout's 300 serials.

**Cause.** As in [the new upstream's case](new_upstream_skips_blackout_serials.md): one heartbeat from a hub without the zone ended the session at the origin.

**Fix and cost.** The same. The session at the origin lasts until the origin has heard of the island by way of the hub.

**Test.** `HandoverTest.aHubThatHasGivenUpAZoneDoesNotMakeAReturningIslandSkip`, in which a plan takes the island away and brings it back. Without the fix a copy was installed.

## What the independent checks tried

In the independent check's twelve changes of plan, the subscriber came back to hubs that it had left, and skipped nothing. A return after going round a silent hub was only read, not run.
