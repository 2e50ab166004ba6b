# Updates in a drain get local lookups refused

Script: `updates_in_a_drain_get_lookups_refused`. Also O2. Found by the independent check of overload.

**How it showed.** At half the capacity, two updates a second during a drain made 2 to 17% of local lookups late or refused.

**Cause.** An update cut the peers' patience with a trailing gateway from 3 s to 20 ms, and the drain went at the leader's pace.

**Fix.** The update waits for a gateway that keeps applying, and the drain yields to it in smaller commands. [The design](../pace-of-the-slowest.md) has the failed attempts: a fixed patience of 750 ms, and a yield of 0.5 s, were both shorter than one command.

**Cost.** Updates and drains go at the slowest gateway's pace.

**Tests.** `FenceTest.bulkWorkThatYieldsGoesAtTheSlowestPaceAndUpdatesLeaveNobodyBehind`, and `TrailingGatewayTest.aDrainWaitsForItButNotForOneThatHasStalled`.
