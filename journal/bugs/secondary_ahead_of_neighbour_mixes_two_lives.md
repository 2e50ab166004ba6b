# A secondary that was ahead of the neighbour mixed two lives

`secondary_ahead_of_neighbour_mixes_two_lives`. The independent check of the serial and storage fixes found it.

**How it showed.** Earth was restored twice from one backup with one leap. A secondary had got further in the first life than Mars, and than the second life when it heard Mars. A later IXFR left it wrong in 40 names.

**Cause.** A zone that had passed the told serial did not leap, and so went on through serials of the earlier life.

**Fix.** A told serial at or after the epoch's first sends the zone to 100 million beyond it, even if the zone has passed it. The margin counts from the told serial, so that many neighbours do not add up to half the range. The simulation's model allows this leap.

**Test.** `EarlierLifeTest.serialsThatTwoLivesShareAreKnownOnceANeighbourIsHeard`.

**Cost.** Each neighbour that tells a later serial than those before it makes one more version.

**Not covered.** A zone that was added after the restore has no first serial on record, so it leaps only if it has not passed the told one.

**An independent check reports:** "I reran its script (exit 0), and let the new leap arrive in the middle of a move, which showed ceded_zone_leaps_past_its_heir."
