# A removed zone's old serial hides the one that a neighbour tells

Script: `old_ending_hides_told_serial`. Found by the independent check of the told serials' fixes. **Open; no fix was tried.**

**How it shows.** Earth showed 2300000000, and after a restore stays at 2100000202 though Mars tells it so. The zone must be removed in the backup, owe large earlier leaps, and have got 2^31 past its ending.

**Cause.** [An earlier fix](zone_added_after_restore_is_sent_back.md) notes the ending's bare serial, so the told one looks older. That fix stays, as its bug needs less.

**To try.** Tell each serial with the epoch that made it, and keep an ending's epoch. A serial of a later epoch is past the backup's, however the two compare. Adding the leaps that the ending owed would misjudge very old neighbours instead.

**Related, and fixed.** The margin was added even to a file far past the told serial. Told 500000000, a file at 2600000000 showed 2699999999, and Mars barred it. From format 4, if file and leap together go half way round, the zone begins at the further of the two (`EarlierLifeTest.aFileFarPastAToldSerialDoesNotLeapRoundTheCircle`).
