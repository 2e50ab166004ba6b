# A rebuilt island's inbox skipped answers

Script: `rebuilt_island_skips_inbox_answers`. Found by the independent check of the operator's tools.

**How it showed.** A reader had got to 20. After `form --rebuilt`, ten new answers took the numbers 1 to 10, and it got none.

**Cause.** `Genesis` told the feeds that the island had run before, but not the tickets.

**Fix.** It tells both, so an inbox is numbered on from its first reader's place, as after a restore.

**Test.** `RestorationTest.aRebuiltIslandNumbersItsAnswersPastItsReadersPlaces`. Without the fix the page is empty.

**Cost.** None was found. [A second reader](second_inbox_reader_skips_answers_after_restore.md) can still miss answers.

**What is left.** An island that is formed again without `--rebuilt` still numbers its inboxes from 1.

## What the independent checks tried

The independent check read the fix and ran the script again. The reader got all ten new answers.

After the leap was undone, the independent check ran the script again. The reader at 20 got all ten new answers.
