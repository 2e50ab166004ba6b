# After a rollback, an inbox's reader missed new answers

**Mended in part.** Script: `rollback_skips_later_inbox_answers`. It has no id. Found by the independent check of the core at b7f7baa8.

**How it showed.** An island's disks went back. Three new answers took the numbers of lost ones, and the reader, which was past them, got empty pages.

**Cause.** A place past the inbox's end was refused only after a restore.

**Fix.** A place that no inbox of the island can have given out gets the 409, if it comes with `epoch`. The island does not know how far it went back, so it sends the reader to the start.

At first it got the 409 without `epoch` too. `TicketsTest` showed that to be wrong: a program may wait for its tenth answer by `after=9`. So a reader without `epoch` is not protected.

**Test.** `AnsweredTicketsTest.aReaderThatIsPastTheEndAfterARollbackIsSentToTheStart`, seen to fail without the fix.

**Cost.** That reader gets its earlier answers again.

**What is left.** If the new answers pass the reader's place before its next call, nothing marks that place as old: `rollback-overtakes-a-reader`. [That has its own entry](rollback-overtakes-a-reader.md).

## What an independent check then tried

An independent check ran the script: the reader got one 409, and then every new answer. Another reader, with `epoch`, went round three gateways while answers came and a follower was paused five times. None of its 311 calls got a 409.
