# An inbox's second reader skipped answers after a restore

Script: `second_inbox_reader_skips_answers_after_restore` (K32). It was a documented limit. **Mended by [a token for the epoch](../inboxes-after-a-restore.md).** The rest is as it stood before that. The fix below was undone, with its test.

**How it showed.** Two readers had got to 5 and 20. After a restore the first read on, and the second then missed 15 of 30 new answers.

**Cause.** New answers were numbered on from the first reader's place, so they took numbers that the other had passed.

**Fix.** They are numbered on from 100 times the restore's epoch, which is above every earlier number. The gateway puts that into the `Resume` command that it proposes, so the command itself is the same in every format.

**Test.** `AnsweredTicketsTest.everyReaderGetsTheAnswersAfterARestoreWhoeverReadsFirst`. It replaces a test that expected the second reader's 409. Without the fix the new answer has the number 3, below that reader's place.

**Cost.** At each restore every inbox's numbers leap, to about 15 digits. They stay exact in JSON, but need more than 32 bits.

**Way not taken.** Refusing an `after` that no page had ended at would keep the numbers small. But a lone reader may stop in the middle of a page, and cannot be told from a second reader.

**Why it was undone.** The leap put a gap into every inbox after any restore, where the promise is numbers without gaps, and a client that counts its answers read one page for ever (`restore_leaves_gap_in_every_inbox`).
It also took the epoch for a time: `--after-epoch` leapt by only 100 (`restore_after_epoch_skips_inbox_answers`), and a far epoch made an inbox call propose commands without end (`far_epoch_makes_inbox_call_loop`). That is worse than a second reader's loss.

**Why there is no fix.** After the restore, 30 answers come, and a reader calls with `after=5`. Numbers have no gaps (T3), so it must get them as 6 to 35. Then a call comes with `after=20`, from the same requester. It has two histories.

1. It is the same reader, which had saved its place at 20 when it crashed. It must get 21 to 35: more would be repeats (T3), and an inbox's only reader is never refused.
2. It is a second reader, which had got to 20 before the restore. It must get all 30 (R5), or be refused.

The gateway's state and both calls are the same in each, and no reply is right for both. Knowing the highest number that was lost would not help, as numbering past it is the gap. Pages of one answer would not either, since a lone reader may go back.
Only the client can tell the histories apart. Readers that each send their own `Requester` have an inbox each, and miss nothing. A token for the epoch, given beside `after`, would be a new interface, and would not help a client that follows today's.

## What the independent checks tried

The independent check read one inbox from several places across repeated restores, and on a half-upgraded island; readers that passed their last `seq` got every answer. It found that the leap broke the promise of no gaps even in a new inbox, which failed the recorded restore run and gave a reader that counts the same page for ever (`restore_leaves_gap_in_every_inbox`). After two restores with `--after-epoch` the leap was only 100, and a second reader missed answers (`restore_after_epoch_skips_inbox_answers`).

After the undoing, the independent check found a restored inbox numbered without gaps, and a recorded run with three restores broke no rule. The second reader again missed 15 of 30 answers.

The independent check read the argument that there is no fix, and agreed: with numbers that have no gaps, the two histories give the same calls.
