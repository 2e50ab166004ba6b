# An inbox's only reader got answers twice

Script: `lone_reader_is_sent_back_after_its_crash`. Found by the independent check of the fixes of leaks and rights.

**How it showed.** After a restore, a reader without `epoch` read to the empty page, died, and went on from its saved place. It got a second 409, and handled 20 answers again.

**Cause.** [The fix for a second reader](second_reader_without_epoch_misses_answers.md) assumed that a reader is always within its last page. A lone reader may have saved any number that it was given.

**Fix.** That part of the fix is undone. It harmed a program that follows the manual, to help programs that share an inbox against the manual.

**Test.** `AnsweredTicketsTest.aLoneReaderWithNoEpochMayGoBackToAnyPlaceThatItWasGiven`, and the one after it.

**Cost.** A second reader without `epoch` can miss answers again (KW24). Reading an inbox no longer writes to the log for each page.

**Rejected.** These were ruled out by reading. Keeping the last real page fails a reader that saves its place after several pages. Keeping every page's end fails one that reads ahead and saves its place after each answer. Accepting all that was given out refuses almost nobody.
