# A flood of misses from many hosts gets local lookups refused

Script: `flood_from_many_hosts_refuses_local_lookups`. Found by the independent check of overload.

**How it showed.** Misses from 32 hosts, at a sixth of the capacity, made one gateway refuse 11 to 50% of its local lookups, and fail its health check.

**Cause.** Tickets came as fast as a majority folded them, and each gateway could have 32,768 unfolded. The third gateway fell behind without bound.

**Fix.** `TicketPace` holds a flood to the pace of the slowest gateway's folds. Pacing the folds themselves failed; [the design](../pace-of-the-slowest.md) says why.

**Cost.** A flood gets fewer tickets, and more refusals. Up to 6,000 misses a second are never held back.

**Tests.** `TrailingGatewayTest.aFloodOfMissesIsHeldBackUntilTheGatewayHasCaughtUp` and `ordinaryMissesAreNot`.
