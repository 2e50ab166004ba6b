# A second reader started an inbox's wait again

Script: `second_reader_restarts_inboxs_wait`. Found by the independent check of the small mends. The mend that gave each inbox one timer brought it.

**How it showed.** Two programs read one inbox from different places. The one behind got 503 for as long as the link was down.

**Cause.** Any page that lacked no name ended the timer, even the other reader's empty one.

**Fix.** Only a page that has the awaited entry ends it.

**Cost.** A timer that ran out stays until the table is full and it is a day old.

**Test.** `InboxHoldsTest.aReaderFurtherOnDoesNotStartTheWaitAgain`. It calls a changed method, so only the script was seen to fail.
