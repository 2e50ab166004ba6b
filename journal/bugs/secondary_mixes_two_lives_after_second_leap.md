# A secondary mixed two lives after the second leap

`secondary_mixes_two_lives_after_second_leap`. An independent test of [the second leap](k23-zone-outruns-the-leap.md) found it.

**How it showed.** Earth was restored twice from one backup with one leap. BIND asked for an IXFR from a serial of the earlier life, and ended at Earth's serial with that life's records.

**Cause.** `ShortLeaps` learnt that serials had been shown before, and noted no `ReusedSerials`.

**Fix.** If a told serial is not before the epoch's first, every serial from the first to the told or the present one, whichever is newer, counts as reused. That holds whether or not the zone leaps. The present one counts because the earlier life may have got further than the neighbour heard.

**Test.** `EarlierLifeTest.serialsThatTwoLivesShareAreKnownOnceANeighbourIsHeard`, for a zone at the told serial and past it. Without the fix, the shared serials do not count as reused.

**Cost.** A secondary at one of those serials takes the whole zone once.

**Not covered.** A secondary that takes an IXFR before any neighbour is heard has [a fix of its own](secondary-before-a-neighbour.md). For a zone that was added after the restore, the range begins at its present serial.
