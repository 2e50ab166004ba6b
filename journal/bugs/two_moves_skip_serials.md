# Two moves in one blackout skipped serials

Found by the work on [subscribers through a move](../subscribers-through-a-move.md). It is part of `some-moves-skip-serials`.

**How it showed.** A subscriber missed the updates that the island in between had made.

**Cause.** It gave its replica up at the first origin, and never learnt of the second one's tail.

**Fix.** An origin keeps each holder of a moved zone in its tail, even an empty one. If the taker's list has a longer tail, the origin lists that end as its own, and its tail ends by naming the taker. The subscriber makes its replica that island's first version, and drains it there. A tail that does not fit is given up.

**Test.** `PartingTest.norDoTwoMovesInOneBlackout`, `norDoesARowOfMoves` and the two after it.

**Cost.** A round trip to each island in between, while the zone's names miss. If one is out of reach, `refill` ends the wait. One more question and answer for each subscriber of a moved zone.

At first the hourly question undid it: the subscriber told the second origin that it needed no tail, as its replica was still the first one's.

A zone that leaves one island twice was [mended later](more-moves-skip-serials.md). By reading, a zone still skips if its first taker passes it on without a tail, or if its subscriber is cut off only between the moves.

## What an independent check then tried

An independent check moved a zone twice in one blackout, killing all four islands after each move, and again with every link through one hub. The subscriber had every serial. A subscriber at 0.5.0 caught up by a fresh copy.
