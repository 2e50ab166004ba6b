# During a move, a name that the zone above also had was denied for its other types

Script: `zone_above_denies_types_of_moving_zone`. Found by the independent check of the fixes to restores and moves.

**How it showed.** Luna owns depot.earth., with an MX at its apex, and A and AAAA at www. The zone earth. has two records that it covers: a TXT at depot and an old A at www.depot. Earth takes the suffix back, as the first step of moving the zone. Until the zone is added at Earth, its hosts get NODATA from earth. for the MX and the AAAA, which exist before and after the move.

**Cause.** `TableZones.holdsFor` lets a name through to the zone above if that has any record there, whatever the type asked.
[The fix of denials in a move](zone_above_denies_moving_zone.md) had mended it, and [its repair](taken_back_suffix_blanks_own_names.md) brought it back.

**Fix.** A NODATA from a zone above an awaited one is a miss. The ticket uses the same test, `Zones.isAwaited`, so it waits and does not ask the origin again and again.

**Test.** `MovingZoneTest.theZoneAboveDeniesNoTypeOfANameThatItHasToo`. Without the fix it meets NODATA.

**Cost.** A name that was added to the zone above misses for the types that it lacks, until the wait ends.

## What the independent checks tried

The independent check ran the script again, and nothing was denied. It also met the stated cost: the AAAA of a saved address missed for as long as its suffix was awaited.
