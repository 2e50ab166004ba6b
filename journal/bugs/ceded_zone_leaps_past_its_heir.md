# A zone that had moved away leapt past its new origin

Script: `ceded_zone_leaps_past_its_heir`. Found by the independent check of the told serials' fixes. [One of them](secondary_ahead_of_neighbour_mixes_two_lives.md) had widened it.

**How it showed.** A restored Earth heard a neighbour in the middle of a move, and its old copy leapt. `zone remove` was refused, and after `--force` Earth barred the new origin's zone.

**Cause.** `ShortLeaps.pass` leapt in every zone that the island numbers, even past the told serial.

**Fix.** A zone whose suffix has gone does not leap once it has passed the told serial. One that has not still leaps, as it would otherwise show an older serial.

**Test.** `EarlierLifeTest.aZoneThatHasMovedAwayAndHasPassedTheToldSerialDoesNotLeap`. A first form passed without the fix, probably because the neighbour heard of the move and told nothing; the order is now local.

**Cost.** Its check found [one more bug](undone_move_loses_told_leap.md).
