# A hub that its islands leave for a time skips serials (KW5, K14)

Found by reading the promises. It has no script. [An earlier entry](k14-hub-gives-up-zone.md) left it open for its cost.

**How it showed.** A plan took the subscribers away from a hub, and a later plan brought them back. The hub took a full copy.

**Cause.** The hub gave the zones up when the last session closed.

**Fix.** A hub remembers the patterns of an island that closes its session, and goes on following them. That also covers an island that goes round a hub for an hour. It ends when the island returns with other patterns, is removed, or is dismissed at the hub.

The other way was for the origin to keep the hub's history. It was rejected from the code. The hub has deleted its zone, so it also needs a copy no later than its last version, and a busy origin can no longer make one. After a lasting change of plan that history would also grow without end.

**Tests.** `HandoverTest.aHubSkipsNoSerialWhenTheIslandBehindItLeavesAndReturns`, which was the expected failure K14, and `aHubGivesAZoneUpIfTheIslandReturnsWithoutIt`.
`aHubThatHasGivenUpAZoneDoesNotMakeAReturningIslandSkip` needs a hub that has given the zone up, so it now gives `dismiss` there. Its assertions are the same.

**Cost.** A former hub uses as much link and memory as before the plan changed, until its operator gives `dismiss`.

## What an independent check then tried

An independent check swapped a hub and its subscriber by one plan, and back by another, and neither skipped a serial. It found that each then holds the zone for the other, so that `unsubscribe` ends nothing until `dismiss` is given (`swapped_hubs_hold_zone_for_each_other`). Under 0.5.0 both gave the zone up.
