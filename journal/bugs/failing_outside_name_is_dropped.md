# A failing outside name was dropped, and never served stale

Script: `failing_outside_name_is_dropped` (K17). Found by trying the list of known bugs.

**How it showed.** One name's servers went down. After half the staleness bound it was dropped from every island, and refused.

**Cause.** A zone had one age. Dropping the name was how the others were kept fresh.

**Fix.** A held name is never dropped for failing. From format 4, once it has gone unconfirmed for half the bound while other looks succeed, its verdict gets a record of meta type 201 with the time of its last confirmation. A lookup's age is the greater of that and the zone's, and the zone no longer waits for the name.
If everything fails, no name is marked and the zone ages, so an outage sends nothing over the links. An island before format 4 does not read the mark, so while one subscribes the zone is stated to be as old as its oldest name.

**Tests.** `OutsideTest.oneBrokenNameGoesStaleAlone`, for an address, an alias and a denial, and `inFormat3ABrokenNameIsKeptAndAgesItsZoneUntilTheUpgrade`. The first replaces `oneBrokenNameIsDroppedBeforeItMakesTheOthersStale`, which asserted the bug. Both fail without the fix.

**Cost.** A lookup in a partial replica makes one more pass over the name's records. Marking a name and clearing it are a serial each. Until the mark is set, at between a half and three quarters of the bound, the other names show the failing one's age.

**Way not taken.** Letting the zone age with its worst name needs no new data. But among 100,000 real names one is always broken, so every outside answer would be stale for good.

**A bug that the fix caused.** `older_island_shows_age_mark_as_record`: an island of 0.3 gave the mark to clients as a record, in an HTTP lookup of ANY for an alias. No name is marked now while such an island subscribes (`OutsideTest.noNameGetsATimeOfItsOwnWhileAnIslandOfFormat3HoldsNames`). One that first subscribes after a name was marked can still show it.

## What the independent checks tried

The independent check failed an address, an alias, a denial and one type, with a subscriber of version 0.3 that came before or after the marks, restarted, and was upgraded. Nothing was dropped or wrongly fresh, and after the upgrade each went stale alone. The older island showed the mark as a record in an HTTP lookup of ANY (`older_island_shows_age_mark_as_record`).

The independent check of the repair ran the script again with an island of 0.3, which showed only the alias.
