# A first answer that crossed a move raised a false `foreign-zone`

Script: `first_answer_across_a_move_raises_foreign_zone`. Found by the independent check of the fixes to moves. Simulation seeds 63 and 98 failed on it too.

**How it showed.** Mars asked Earth for a name for the first time, and heard that its zone had moved before the answer arrived. It raised `foreign-zone` against Earth, in 6 runs of 6.

**Cause.** [The fix for a change that overtakes the first answers](foreign-zone-after-move.md) read the count of answers before `ReplyReader.disown` had counted those of the section in hand. Its author had run the seeds before that fix, and not after.

**Fix.** The count is read after the section's answers again.

**Test.** `BusyMoveTest.norDoesAFirstAnswerThatCrossesIt`, which fails without the fix. The script and both seeds pass.

**Cost.** None.

**An independent check of the fix reports:** "The script passes with one lookup and with a preload. A real disagreement about suffixes, met through a CNAME, still raised `foreign-zone`; three other disagreements raised none, with the fix or in the code from before these fixes."
