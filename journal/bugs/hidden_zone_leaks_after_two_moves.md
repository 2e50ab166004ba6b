# A hidden zone leaks if its suffix moves twice before its island is heard

Script: `hidden_zone_leaks_after_two_moves`. Found by the independent check of the fixes to moves and secondaries.

**How it shows.** Earth hides a zone and is cut off. Its suffix goes to Luna, and then to Io, which adds the zone from a file of its own. Mars reads it, also after Earth is heard.

**Cause.** Io [asks only the last owner](hidden-moved-unheard.md). Luna says that it has named all hidden zones, though it still waits for Earth. By reading, Io then drops Earth's word, as the suffix did not come from Earth.

**Fix.** An island that passes a suffix on passes on its doubt. Its answer names the earlier islands that it has not heard, and the new origin asks each of them and believes it for that suffix.
The doubt outlasts the suffix, and is split when only a part moves on. An answer counts only if every name in it could be taken, and is otherwise asked for again.

A second cause showed in the test. A zone that Luna held back was in Luna's list, which Io took as proof that it was public. The list now has only a mark for it.

**Test.** `EarlierIslandsTest`: two moves, with and without the zone on the way, a suffix that comes back, a part that moves on, and islands that name each other.

**Cost.** The message `ceded` is longer. A zone waits for every earlier island, one round trip after another. A doubt that was passed on stays stored, so if the suffix returns much later, the first island's old orders are carried out again.

**Not taken.** Luna could keep back its answer and relay Earth's names. But Earth names hidden zones only to the island that has the suffix, and that would make Io depend on Luna staying in reach.

**Two moves heard as one.** Such an island never learnt who had the suffix in between, and dropped that island's word. Now an island's answer also names [those that it has seen lose the suffix](heir_that_never_heard_breaks_the_chain.md).
That also serves an island that joins with a suffix which the island above had given to another.
`EarlierIslandsTest.theLastIslandNeverHearsOfTheSecond` and `anIslandJoinsWithASuffixThatTheOneAboveHadGivenToAnother` fail without it.
The cost is a wait for each island in between, whose orders are carried out again even if a later island had published the zone.

**Still open.** If the first island too hears of both moves at once, nobody names the one in between (`two-moves-heard-as-one`, in `EarlierIslandsTest`).
Nor does an island that heard of no move at all, when the suffix goes from it back to the first. The first could ask all that it saw, but then every return of a suffix would carry out old orders again.
[An old list can also free the zone](first_islands_list_frees_zone_hidden_in_between.md).
The directory keeps only the latest statement on each party. An authority could state a suffix's earlier islands, which changes signed statements that 0.3 must pass on.

**An independent check of the fix reports:** "Its script passes. A suffix that moves in two orders, with no owner in between, still leaks, and one that is narrowed during the wait holds public zones back for good (two finds, both old)."

**An independent check of the fix reports:** "On separate processes two and three moves heard as one keep the zone hidden, and a public one is freed once the island in between is heard. It still leaks if part of the suffix returns, if the first island's list has the zone, or if the first heir never heard of its turn (three finds, all old)."
