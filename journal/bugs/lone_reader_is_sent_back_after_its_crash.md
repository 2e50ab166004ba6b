# An inbox's only reader got answers twice

Script: `lone_reader_is_sent_back_after_its_crash`. Found by the independent check of the fixes of leaks and rights.

**How it showed.** After a restore, a reader without `epoch` read to the empty page, died, and went on from its saved place. It got a second 409, and handled 20 answers again.

**Cause.** [The fix for a second reader](second_reader_without_epoch_misses_answers.md) assumed that a reader is always within its last page. A lone reader may have saved any number that it was given.

**Fix.** The end of every page that was given out stays a valid place.

**Test.** `AnsweredTicketsTest.aLoneReaderWithNoEpochMayGoBackToTheEndOfAnyPage`.

**Cost.** A row for each page, and a second reader is caught less often. A reader that reads ahead, and saves its place in the middle of an earlier page, is still sent back unless it sends `epoch`.

**Rejected.** Keeping the last real page fails a reader that saves its place after several pages. Undoing the first fix was tried, and let the second reader miss answers again.

## What an independent check then tried

An independent check had a lone reader read three pages, and go back to the end of the first. That worked if each page had all the answers so far. If the page had been cut short by its size or by memory, the reader got a false 409 (`end_of_shortened_page_is_refused`).
