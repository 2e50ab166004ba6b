# A moving zone was refused at other islands

Script: `moving_zone_is_refused_elsewhere`, and K83. Found by trying the list of known limits.

**How it showed.** Tharsis held a zone whole. From the new suffix until it heard of the new origin's `zone add`, it refused the zone's names as being in no island's zone.

**Cause.** It followed the new origin's list, and took a name in none of that list's zones to be in no zone at all.

**Fix.** The zone is [awaited](zone_above_denies_moving_zone.md), so its names get tickets. Nobody is asked for them until the new origin lists the zone.

**Test.** `MoveTest.everyOrderOfTheStepsEndsWithLunasZoneEverywhere` in format 4. Without the fix its first order of steps meets REFUSED.

**Cost.** Hosts get a ticket and not the old answer, also for the length of a blackout that begins in the midst of a move.

## What the independent checks tried

The independent check moved a zone with a hub of 0.3 and a new island behind it, both before and after they heard of the suffix. Each lookup that it sampled got the record or a ticket.
