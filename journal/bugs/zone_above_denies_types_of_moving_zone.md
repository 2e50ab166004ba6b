# During a move, a name that the zone above also has is denied for its other types

Script: `zone_above_denies_types_of_moving_zone`, in `checks/known/`. Found by the independent check of the fixes to restores and moves. **Open.** No fix has been tried yet.

**How it shows.** Luna owns depot.earth., with an MX at its apex, and A and AAAA at www. The zone earth. has two records that it covers: a TXT at depot and an old A at www.depot. Earth takes the suffix back, as the first step of moving the zone. Until the zone is added at Earth, its hosts get NODATA from earth. for the MX and the AAAA, which exist before and after the move.

**Cause, from reading.** TableZones.holdsFor lets a name through to the zone above if that has any record there, whatever the type asked.

[The fix of denials in a move](zone_above_denies_moving_zone.md) had mended it, and [its repair](taken_back_suffix_blanks_own_names.md) brought it back.
