# A hidden zone leaks if an island never hears that it had the suffix

Script: `heir_that_never_heard_breaks_the_chain`. Found by the independent check of the fixes to moves.

**How it showed.** While Io is cut off, a suffix goes from Earth to Io, to Luna, which hides a zone, and to Io again. Io adds the zone from a file of its own, and it stays published.

**Cause.** Earth remembered only the island that had the suffix straight after it. That was Io, which never heard of its first turn, so nobody named Luna.

**Fix.** `Trails`. Every island remembers each island that it has seen lose a suffix, or a part of one, since it last had that part itself, and names them all when it is asked.
That also serves an island that is asked about a turn which it never heard of: it names the one before.

A second cause showed in a test. Earth sent an answer unasked at the first move. If that arrived after Io had heard of the last, it ended the wait and named nobody.
Now Earth sends its hidden zones and a `ceded` with no suffix, on which Io asks again. Only an answer to a question ends a wait.

**Test.** In `EarlierIslandsTest`: `theSecondNeverHearsThatItHadTheSuffix`, `onlyTheSecondMissesTheFirstMove` and `whatTheFirstSaidAtAnEarlierMoveComesLate`. Each fails without the fix.

**Cost.** A zone that is not in the old island's list waits a round trip after the move, where one way could do before. It waits [two at a first move](first_move_waits_two_round_trips.md), and [until `publish` if the old island cannot receive](move_over_one_way_link_waits_for_good.md).
An island that missed moves waits for every island that is named, under `hiding-unheard`, and carries out their orders to hide even if a later island had published the zone. So does [one that asks such an island](missed_turn_hides_published_zone.md).
Each island stores a few names for every suffix that has moved.

**Still open.** See [the bug that this came from](hidden_zone_leaks_after_two_moves.md).

**An independent check of the fix reports:** "Its script passes, also with three gateways and a restart of the first island, and nothing leaked with a restart or restore during the question, or a dead, removed or 0.3 island in between. The fix hides a published zone if a later island missed its turn, and holds new zones for two round trips at a first move and for good over a one-way link (three finds, new); the answer to an earlier question still frees a hidden zone (a find, old)."
