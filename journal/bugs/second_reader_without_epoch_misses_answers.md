# An inbox's second reader missed answers after a restore

Script: `second_reader_without_epoch_misses_answers`. Known bug KW24. Found by the review of the limits that 0.5.0 admitted.

**How it showed.** Two readers sent no `epoch`. Once the first had read on, the second's old `after=20` gave 200, and it missed 20 answers.

**Cause.** Any place up to the inbox's end was taken to be of the new numbers.

**Fixed in part.** An island that finds that it was formed again now treats its inboxes as restored (`EarlierLifeTest.itSendsBackAReaderOfAnInboxFromItsEarlierLife`).

**The rule.** For 30 days, a call without `epoch` gets the 409 unless its place is the end of a page that was given out since the restore, or within a reader's last page. The test is `AnsweredTicketsTest.aSecondReaderWithNoEpochIsSentBackThoughTheFirstHasReadOn`.

**Two attempts before it.** The first kept only each reader's last page, and [a lone reader got answers twice](lone_reader_is_sent_back_after_its_crash.md). The second undid that, and the script failed again.
No rule serves every reader. The script's calls are `after=5`, `0`, `30` and `20`, and so are those of a lone reader that reads to the end, handles 20 answers and restarts. We chose a refusal that says why over answers that are lost in silence.

**Rejected.** Refusing every place without `epoch`: a lone reader that follows the manual would never get through. Taking only the ends of pages: a reader that handles part of a page would be sent back for ever.

**Cost.** In those 30 days each new page is a log entry and a row. A lone reader that has read past a page, and goes back to the middle of it, is sent back and gets answers again.

**Still open** (`second-reader-at-first-readers-place`). An old place that the first reader has also been at is taken. A reader that waits for each answer has been at all of them.

**Why it stays.** Take a restore, three answers, and the calls `after=0`, `after=3` and `after=3`. The last is the first reader's next poll, or the second reader's first call. Both come from one address with the same bytes.
A refusal sends the lone reader back at every poll, and a 200 loses the second reader's answers. Only numbers that are never used twice would tell them apart. The island does not know the highest lost number, so it would have to leap, and an inbox promises numbers without gaps. A cookie would be `epoch` by another name.

## What an independent check then tried

An independent check ran a lone reader without `epoch` through a restore, and through a restore under 0.5.0 followed by the upgrade. It got every answer in both. The fix caused one bug: a reader that has read to the empty page, and starts again from the place before its last answers, gets a second 409. It then handled 20 answers twice, which it does not under 0.5.0.

## What an independent check then tried

An independent check read the rule, whose commands depend only on replicated state. The island notes the end of the tickets that it collects, which may lie past the page that it sends.
