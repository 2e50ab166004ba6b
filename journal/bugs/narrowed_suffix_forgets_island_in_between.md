# A hidden zone leaks if part of a suffix moves on and the rest returns

Script: `narrowed_suffix_forgets_island_in_between`. Found by the independent check of the fixes to moves.

**How it showed.** A suffix goes from Earth to Luna, which hides a zone. One order gives that zone to Io and the rest back to Earth. Io hears both moves as one, adds the zone from a file of its own, and it stays published.

**Cause.** Earth forgot Luna when the suffix came back, though a part of it had not.

**Fix.** [`Trails`](heir_that_never_heard_breaks_the_chain.md) keeps the islands for each part, and forgets them only for the part that returns. The cost is given there.

**Test.** `EarlierIslandsTest.aPartMovesOnAsTheRestComesBack` fails without it.

**An independent check of the fix reports:** "Its script passes. Other ways to split a suffix were only read."
