# A zone that was merged into another island's zone was denied in a drain

Script: `zone_merged_across_islands_is_denied`. Found by the independent check of [the fix for moving zones](zone_above_denies_moving_zone.md).

**How it showed.** Earth took `depot.earth.` back and saved its record in `earth.`, and Luna then removed the zone. Mars gave tickets for 23 minutes, and then NXDOMAIN from its old copy of `earth.` until the backlog had drained.

**Cause.** The wait ended on the time of Earth's heartbeat, which travels ahead of its transactions.

**Fix.** The wait also lasts while a whole replica of the zone above is behind its origin's list, by the same rule as for two zones of one origin.

**Test.** `MoveTest.theWaitLastsUntilTheZoneAboveHasCaughtUp`. Without the fix the name is denied in the midst of the backlog.

**Cost.** Names that have really gone miss until the backlog has drained.

## What the independent checks tried

The independent check read the rule for ending the wait, and ran the script again. The name was never denied.
