# An inbox's second reader missed answers after a restore

Script: `second_reader_without_epoch_misses_answers`. Known bug KW24. Found by the review of the limits that 0.5.0 admitted.

**How it showed.** Two readers sent no `epoch`. Once the first had read on, the second's old `after=20` gave 200, and it missed 20 answers.

**Cause.** Any place up to the inbox's end was taken to be of the new numbers.

**Fixed in part.** An island that finds that it was formed again now treats its inboxes as restored (`EarlierLifeTest.itSendsBackAReaderOfAnInboxFromItsEarlierLife`).

**Tried, and undone.** The island kept the last page of each reader that sent no `epoch`, and gave the 409 for a place outside those pages. The script passed, but [a lone reader got answers twice](lone_reader_is_sent_back_after_its_crash.md).

**Rejected.** Refusing every place without `epoch`: a lone reader that follows the manual would never get through. Taking only the exact ends of pages: a reader that handles part of a page would be sent back for ever. Keeping every end that was given out: a waiting reader is given each number as an end.

**Still open** (`second-reader-without-epoch`, in `AnsweredTicketsTest`), and the script fails. Its calls are `after=5`, `0`, `30` and `20`. A lone reader that reads to the end, handles 20 answers and restarts makes the same calls, so no rule serves both. Readers that share an inbox must send `epoch`, as in 0.5.0.

## What an independent check then tried

An independent check ran a lone reader without `epoch` through a restore, and through a restore under 0.5.0 followed by the upgrade. It got every answer in both. The fix caused one bug: a reader that has read to the empty page, and starts again from the place before its last answers, gets a second 409. It then handled 20 answers twice, which it does not under 0.5.0.
