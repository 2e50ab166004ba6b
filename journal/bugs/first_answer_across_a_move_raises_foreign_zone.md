# A first answer that crosses a move raises a false `foreign-zone`

Script: `first_answer_across_a_move_raises_foreign_zone`. Found by the independent check of the fixes to moves. It was never in a release.

**How it showed.** Mars asks Earth for a name for the first time, and hears that its zone has moved before the answer arrives. It raises `foreign-zone` against Earth. No answer is wrong.

**Cause.** [The fix for changes that cross a move](foreign-zone-after-move.md) read the count of an origin's answers before the section was settled, so the first answer did not count itself.

**Fix.** `ReplyReader.disown` reads the count after settling, as it did before. It costs nothing.

**Test.** `BusyMoveTest.norDoesTheFirstAnswer` fails without it.
