# An awaited suffix blanked the island's own records

Script: `taken_back_suffix_blanks_own_names`. Found by the independent check of [the fix for moving zones](zone_above_denies_moving_zone.md), which caused it.

**How it showed.** Earth took a suffix back from an island that was cut off, and saved a name under it in `earth.`. Its own hosts got only a ticket, still after three days, and no alarm said why.

**Cause.** A lookup stopped at the awaited claim, whatever the zone above held.

**Fix.** A name at which the new owner's whole zone above has records is answered from it, and its tickets are woken when it is added. Wildcards, delegations and denials still miss.
We thought of ending the whole wait once the zone above has a name there. One forgotten record would then have it deny all the others. The new owner raises `zone-awaited` after an hour.

**Test.** `MovingZoneTest.aRecordInTheZoneAboveIsShownThoughTheOldOriginIsCutOff`. Without the fix the name misses.

**Cost.** A record of the zone above that the moving zone used to cover shows during the move. An island that holds the zone above name by name still waits, and so does a resolver's zone above.

## What the independent checks tried

The independent check moved a zone whose names also had records in the zone above. Other types at those names were denied during the move (`zone_above_denies_types_of_moving_zone`). An island that fetched name by name kept its ticket, sent no repeated requests, and got its answer after the move.
