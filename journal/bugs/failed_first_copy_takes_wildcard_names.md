# A failed first copy took names from the zone above

Script: `failed_first_copy_takes_wildcard_names`. Found by the independent check of the fixes for primaries. [Caveats](../caveats.md) have since mended what was left.

**How it showed.** Names that the zone above answered by a wildcard or a DNAME missed on every island.

**Cause.** `Arrivals.isServedAbove` asked only whether the apex exists.

**Fix.** It also looks for a wildcard or a DNAME at the closest encloser.

**Tests.** In `FollowedMoveTest`: `namesThatAWildcardAboveAnswersAreServedUntilThen` and `noZoneIsAwaitedBelowADname`.

**Cost.** The zone above answers for those names until the copy comes, as in 0.5.0.

**What is left.** Names that the zone above gains after the failure miss until the copy or `primary remove`. The script shows that by default. The wait was kept, since the bug that it ended was a wrong denial.

Ending the wait once the zone above gains such a name was weighed again, and not built. One new record, or a wildcard at the apex above, would turn the misses for all of the primary's names into denials or the wildcard's answer, against A8.
To answer only the gained names, a mark in the list would have to let the zone above answer but not deny. Islands at 0.5 would still miss, and it needs a new kind of claim.
