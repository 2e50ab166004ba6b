# An inbox's second reader missed answers after a restore

Script: `second_reader_without_epoch_misses_answers`. Known bug KW24. Found by the review of the limits that 0.5.0 admitted.

**How it showed.** Two readers sent no `epoch`. Once the first had read on, the second's old `after=20` gave 200, and it missed 20 answers.

**Cause.** Any place up to the inbox's end was taken to be of the new numbers.

**Fix.** `ReaderPlaces` keeps the last page of each reader that sends no `epoch`. A place past the backup's end and within none of those pages gets the 409. An island that finds that it was formed again now treats its inboxes as restored.

**Test.** `AnsweredTicketsTest.aSecondReaderWithNoEpochIsSentBackThoughTheFirstHasReadOn` and the three after it, and `EarlierLifeTest.itSendsBackAReaderOfAnInboxFromItsEarlierLife`.

**Cost.** For 30 days from an inbox's first answer after a restore, a reader without `epoch` costs up to two log entries a page, and is refused while the log takes none. Of two such readers, one may be sent back needlessly when the other repeats a call.

**Rejected.** Refusing every place without `epoch`: a lone reader that follows the manual would never get through. Taking only the exact ends of pages: a reader that handles part of a page would be sent back for ever. Keeping every end that was given out: a waiting reader is given each number as an end.

**Still open** (`second-reader-at-first-readers-place`, in `AnsweredTicketsTest`). If the old place is within the first reader's last page, the call is the same as the first reader's repeat, and no rule can refuse one and serve the other. A reader without `epoch` that sleeps through two restores is also checked only against the last.
