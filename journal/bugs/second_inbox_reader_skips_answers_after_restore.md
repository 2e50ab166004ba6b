# An inbox's second reader skipped answers after a restore

Script: `second_inbox_reader_skips_answers_after_restore` (K32). It was a documented limit.

**How it showed.** Two readers had got to 5 and 20. After a restore the first read on, and the second then missed 15 of 30 new answers.

**Cause.** New answers were numbered on from the first reader's place, so they took numbers that the other had passed.

**Fix.** They are numbered on from 100 times the restore's epoch, which is above every earlier number. The gateway puts that into the `Resume` command that it proposes, so the command itself is the same in every format.

**Test.** `AnsweredTicketsTest.everyReaderGetsTheAnswersAfterARestoreWhoeverReadsFirst`. It replaces a test that expected the second reader's 409. Without the fix the new answer has the number 3, below that reader's place.

**Cost.** At each restore every inbox's numbers leap, to about 15 digits. They stay exact in JSON, but need more than 32 bits.

**Way not taken.** Refusing an `after` that no page had ended at would keep the numbers small. But a lone reader may stop in the middle of a page, and cannot be told from a second reader.
