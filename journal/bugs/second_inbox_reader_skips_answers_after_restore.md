# An inbox's second reader skipped answers after a restore

Script: `second_inbox_reader_skips_answers_after_restore` (K32). It was a documented limit. **Open.** The fix below was undone, with its test.

**How it showed.** Two readers had got to 5 and 20. After a restore the first read on, and the second then missed 15 of 30 new answers.

**Cause.** New answers were numbered on from the first reader's place, so they took numbers that the other had passed.

**Fix.** They are numbered on from 100 times the restore's epoch, which is above every earlier number. The gateway puts that into the `Resume` command that it proposes, so the command itself is the same in every format.

**Test.** `AnsweredTicketsTest.everyReaderGetsTheAnswersAfterARestoreWhoeverReadsFirst`. It replaces a test that expected the second reader's 409. Without the fix the new answer has the number 3, below that reader's place.

**Cost.** At each restore every inbox's numbers leap, to about 15 digits. They stay exact in JSON, but need more than 32 bits.

**Way not taken.** Refusing an `after` that no page had ended at would keep the numbers small. But a lone reader may stop in the middle of a page, and cannot be told from a second reader.

**Why it was undone.** The leap put a gap into every inbox after any restore, where the promise is numbers without gaps, and a client that counts its answers read one page for ever (`restore_leaves_gap_in_every_inbox`).
It also took the epoch for a time: `--after-epoch` leapt by only 100 (`restore_after_epoch_skips_inbox_answers`), and a far epoch made an inbox call propose commands without end (`far_epoch_makes_inbox_call_loop`). That is worse than a second reader's loss.
No numbering without gaps seems to serve two readers that the gateway cannot tell apart. A token for the epoch, given beside `after`, would, for clients that send it.

## What the independent checks tried

The independent check read one inbox from several places across repeated restores, and on a half-upgraded island; readers that passed their last `seq` got every answer. It found that the leap broke the promise of no gaps even in a new inbox, which failed the recorded restore run and gave a reader that counts the same page for ever (`restore_leaves_gap_in_every_inbox`). After two restores with `--after-epoch` the leap was only 100, and a second reader missed answers (`restore_after_epoch_skips_inbox_answers`).

After the undoing, the independent check found a restored inbox numbered without gaps, and a recorded run with three restores broke no rule. The second reader again missed 15 of 30 answers.
