# A removed zone's old serial hides the one that a neighbour tells

Script: `old_ending_hides_told_serial`. Found by the independent check of the told serials' fixes.

**How it shows.** Earth showed 2300000000, and after a restore stays at 2100000202 though Mars tells it so. The zone must be removed in the backup, owe large earlier leaps, and have got 2^31 past its ending.

**Cause.** [An earlier fix](zone_added_after_restore_is_sent_back.md) notes the ending's bare serial, so the told one looks older. That fix stays, as its bug needs less.

**Fix.** A neighbour tells each serial with the epoch that made it, and from format 4 an ending has its epoch too. A serial of a later epoch is past the backup's, however the two compare. That also holds for a zone that was not removed.
Adding the leaps that the ending owed was weighed, and would have misjudged very old neighbours instead.

**The same mistake elsewhere.** The margin was added even to a file far past the told serial. Told 500000000, a file at 2600000000 showed 2699999999, and Mars barred it. If file and leap together go half way round, the zone now begins at the further of the two.

**Tests.** `EarlierLifeTest.aSerialOfALaterEpochIsPastAnEndingHoweverTheyCompare` and `aFileFarPastAToldSerialDoesNotLeapRoundTheCircle`.

**Cost.** A few bytes for each told serial and each ending. A zone that was removed before format 4 has no epoch on record, and is judged by its serial alone. So is an ending that a told serial has replaced: otherwise a second neighbour's lower serial of a later epoch would lower it.

**An independent check of the fix reports:** "The script passes: Earth goes from 2300000000 to 2400000000. The far file of 95a52364 was only read."
