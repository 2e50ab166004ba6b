# Both survivors once refused lookups after a one-way cut

**Open.** K87.

**How it shows.** After a one-way cut of the leader, the other two gateways refused everything for 433 ms and held another election. It was seen once, on an earlier build.

**Cause.** Not known.

**Test.** None, as it did not show again. We cut a simulated leader off in each direction, on 30 seeds each, with updates going on, and read at both survivors every 5 ms for 5 s. They were never both silent for longer than one such step.
