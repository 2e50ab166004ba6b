# A one-way link ignored the copies of a lost packet

A lead from the reading of the links, with no script.

**How it showed.** A lost request that another followed within a second cost a round trip.

**Cause.** With no way back a packet is let go at once. The next one's floor passed it, and the receiver ignores all below the floor.

**Fix.** On such a link the floor stays 4,096 packets behind.

**Tests.** `UnreportedTest.aCopyOnAOneWayLinkIsTakenThoughALaterPacketHasCome`, which fails without the fix.

**Cost.** A byte a packet, and the receiver keeps more symbols, within its budget.

## What an independent check then tried

An independent check sent 30 requests over a one-way link that lost 15%, to a receiver at 0.5.0 and again after its upgrade. Two or three were late each time, as with 0.5.0 at both ends. So it saw no harm, and could not show the gain.
