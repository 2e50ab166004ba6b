# A failed link that ran one way was never routed round

Script: `failed_one_way_link_is_never_routed_round`. Found by the check of links, feeds and misses.

**How it showed.** Earth's direct link, which Tharsis can only receive, failed. For seven days Earth sent everything into it, resends too, though the way through an orbiter worked.

**Cause.** A link was found failed only by overdue reports, and a hop with no way back has none.

**Fix.** Only the source can see the loss. When it gives fragments up, and nothing later has arrived or they were already sent twice, it counts the one-way links on their way as failed (`Outages.doubt`). The usual detours and news then apply, and a custodian now believes such news of a one-way link of its own. Only trying the link shows that it is back, so the doubt runs out after four times the wait, and doubles when it is soon raised again.

**Tests.** `UselessWayTest.aFailedOneWayLinkIsGoneRoundAndTriedAgainLater`, with the link at the source or at a relay, and `aWideOneWayLinkThatHasFailedDoesNotSwallowABacklog`. Without the fix the first gets no message through.

**Cost.** While the link stays dead, each new try delays messages by the source's wait, about a round trip. A source cannot tell a dead link from a dead destination, so after an island's outage it may avoid a sound link for up to six hours, or twice the other way's time. A relay of version 0.3 ignores news of its own link. No message or stored data changed.

**Rejected.** Sending everything both ways would fill a thin two-way link from a wide broadcast. Marking resent packets would have changed what custodians store, and every message would still have been lost once.

## What the independent checks tried

The independent check only read most of this change, and found no fault.
