# A restored inbox was stuck behind expired answers

Script: `restored_inbox_stuck_behind_expired_answers`. Found by the review of the code.

**How it showed.** After a restore, a reader from 0 got new answers with the `seq` -1, and never the rest.

**Cause.** A page was bounded by a count of rows. The old rows had expired, so it ran on into answers that had no numbers yet, and the reader never came to the place where they are given.

**Fix.** A page is bounded by its last place. If it is empty and unnumbered answers follow, they are numbered then.

**Test.** `AnsweredTicketsTest.aReaderFromTheStartGetsPastAnswersThatExpiredBeforeARestore`. Without the fix it reads two answers with the `seq` -1.

**Cost.** None.

## What the independent checks tried

The independent check ran the script again, and read a restored inbox from 0 and from several other places. Every answer had a number. With an epoch above 4.5e13 the call looped without end (`far_epoch_makes_inbox_call_loop`).

After the leap was undone, the independent check ran the script again, and the reader got all five new answers, numbered 3 to 7. A far epoch no longer made the call loop.
