# A pending ticket was refused in a move

Script: `pending_ticket_refused_in_a_move`. Found by the record that was judged against every promise.

**How it showed.** A request was on its way to Earth when the zone moved to Luna. The ticket's one answer was `refused`, though the name always existed.

**Cause.** Dropping the replica woke its tickets, and any lookup that is not a miss answers a ticket. In the gap the lookup was a refusal.

**Fix.** The zone is [awaited](zone_above_denies_moving_zone.md), so the lookup misses and the ticket stays. A ticket could also be refused by an origin's reply: by the old one after its removal, or by the new one before its addition,
if the asking island did not know of the move. Both now end the request with an empty section, which every version takes as a reason to ask again.

**Test.** `MovingZoneTest.aPendingTicketOutlastsARemovalThatComesBeforeTheAddition`, which meets REFUSED without the fix. The simulation's moves now keep their tickets, and check that none is refused.

**Cost.** An island that has not heard of the move asks for such a name once a round trip until it does.

## What the independent checks tried

The independent check kept tickets pending at an island of 0.3 and at a new one, neither of which had heard of the move, through the removal and a restore of the old origin. They stayed pending, and the name was answered when the zone came back.
