# A one-way link ignored the copies of a lost packet

A lead from the reading of the links, with no script.

**How it showed.** A lost request that another followed within a second cost a round trip.

**Cause.** With no way back a packet is let go at once. The next one's floor passed it, and the receiver ignores all below the floor.

**Fix.** On such a link the floor stays 4,096 packets behind.

**Tests.** `UnreportedTest.aCopyOnAOneWayLinkIsTakenThoughALaterPacketHasCome`, which fails without the fix.

**Cost.** A byte a packet, and the receiver keeps more symbols, within its budget.
