# The zone above denied a zone that was moving

Script: `zone_above_denies_moving_zone`, and K20. Found by the record that was judged against every promise.

**How it showed.** Luna gave up the suffix `depot.earth.`, which Earth's `earth.` covers. Until they heard of Earth's `zone add`, Earth and Tharsis answered NXDOMAIN for a name that always existed.

**Cause.** An island dropped its replica when it heard of the suffix, and kept no trace of the zone. The lookup then found the zone above.

**Fix.** From format 4, `Successions` notes each suffix that an island has lost. Every zone that this island lists under it is *awaited*: it has a claim of its own, at which the lookup stops and misses.
While that list is unknown, the whole suffix is awaited. The wait ends when the new origin lists the zone. It also ends when the old origin has removed it, and a heartbeat that the new origin made ten minutes later still lacks it.
The removal alone is not enough, since it can overtake the addition on the way to a third island.

K20 has a second form: an island hears of the removal before it hears of the suffix. So an old origin that knows of the move leaves a mark in its list in place of the zone.
To an island that has not heard, of any version, the mark is an empty zone whose names miss. An old origin that removes the zone before it knows of any move cannot tell that from a deletion, and nor can an island that hears only of that.

| we also thought of | why not |
|---|---|
| serving the old replica until the new one comes | It is kinder in a blackout, but an island that held nothing still needs the wait, and every part of the feeds assumes that a replica's origin has the suffix. |
| an empty zone in the place of the claim | Its names would be asked for again and again, and it would be in the way of `zone add`. |
| awaiting whatever any island lists | One island could then blank out another's names. |
| having every island follow both lists at once | Each new party under a root suffix would cost a session at every island. Only the new origin does so, and an island that knows of a zone there. The rest wait for a miss. |

Following the new origin's list early showed an older fault. A hub that widened its patterns to a zone which it could not take was sent that zone, and rejected the feed. It now opens a new session, which can decline the zone.

**Test.** `MovingZoneTest`, and `MoveTest`, which now takes its 720 orders of steps in format 4 too and allows no denial. Without the fix they meet NXDOMAIN and REFUSED.
The simulation checks `MOVING_ZONE_IS_NOT_DENIED`. With every seed made to draw a move, 26 of seeds 0 to 39 broke it with the fix switched off, and none of 0 to 119 with it on.

A longer run then broke the first version: in seed 88 the new origin's clock was fast, so a heartbeat from before the addition seemed late enough to end the wait. A heartbeat now counts only from its arrival (`MoveTest.aFastClockAtTheNewOriginDoesNotEndTheWait`).

**Cost.** A zone that is given up for good misses until ten minutes after its removal, and only then is denied. One whose old origin never removes it misses until that party is removed.
The first miss under a moved suffix can take a round trip more. The mark stays in the old origin's list, and is counted there, until the suffix returns.

A removal that leaves no mark has [its own entry](removed-before-the-move.md).

## What the independent checks tried

The independent check moved a zone away and back beside a hub of 0.3, with a restore of the old origin in between; the hub took the mark, gave tickets, and ended with the right records. It found that an awaited suffix also blanked the new owner's own records for as long as the old owner was cut off (`taken_back_suffix_blanks_own_names`). It also found that `serve-stale` counted the mark differently in the two versions, which sent a gateway of a half-upgraded island astray (`serve_stale_splits_half_upgraded_island`).
