# An answered ticket cannot be read once its name has grown too large

**Partly fixed.** Script: `grown_name_leaves_ticket_unreadable`. Found by the independent check of the core.

**How it shows.** A name grows past 512 KiB after its ticket was answered. While it is that large, every read of the ticket gives 503 and requests the name again, and the inbox is held up.

**Cause.** An origin's refusal reaches only pending tickets.

**Failed attempt.** Commit 67c71e59 remembered each refusal in memory, and a read stored it in the ticket. The ticket then stayed `refused` after the name had shrunk. That is [a wrong answer](answered_ticket_stays_refused_after_name_shrinks.md), so the change was undone.

**An independent check of that attempt reports:** "The script passes, and tickets recover after hide and publish in four orders. The fix makes a passing refusal last (answered_ticket_stays_refused_after_name_shrinks, answered_ticket_stays_refused_after_no_room)."

**Fix.** `Refusals` stores nothing in the ticket. A gateway notes the names that a read has asked for again. If the origin refuses one, the ticket reads `refused` there for 30 s, and no longer holds up its inbox.
Each read still asks again, so the records come back. The refusal of an unprompted request does not count. No command reads the notes, so no format changes.

**Test.** `AnsweredTicketsTest.aNameThatHasGrownTooLargeIsRefusedUntilItShrinks` and `aRefusalLapsesThoughTheTicketIsReadThroughABlackout`.

**Cost.** For up to 30 s, a read can give `refused` though the name has shrunk, or its resolver has room again. A new ticket that was issued at the read before would read so too.

**Open: `refusal-of-a-grown-name-lapses`.** A read that follows no recent refusal gives 503, so a reader who calls seldom always gets that, and so do most reads where a round trip is over 30 s. Its inbox waits for a round trip, and for five minutes at most if it calls seldom.
To do better, the origin must say when a refused name can be sent again. `aTicketThatIsSeldomReadIsRefusedToo` is expected to fail.

**An independent check of the fix reports:** "The script and both scripts of the failed attempt pass, and the ticket recovered after a shrink with three gateways, a restart, a subscription and an origin of 0.3.0. With a round trip of 50 s, a ticket that was read every 3 s still gave 503 in 25 of 45 reads, so the open part also hits frequent readers on long links."
