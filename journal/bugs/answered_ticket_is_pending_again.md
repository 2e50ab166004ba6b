# An answered ticket was pending again

Script: `answered_ticket_is_pending_again` (K30). It was a documented limit.

**How it showed.** After `names drop` or `unsubscribe`, a ticket that had given 200 gave 202.

**Cause.** A ticket stores no answer, which is read from the zones at each fetch. If its name was no longer held, it was described like one that had never been answered.

**Fix.** Such a ticket gives 503, and its name is asked for again as before.

**Test.** `ApiServerTest.anAnsweredTicketWhoseNameIsNoLongerHeldIsNotPendingAgain`. Without the fix it gets 202.

**Cost.** That reply has no `expected_at`.

**The inbox, later.** There the entry still said `pending`, and a reader that kept its place went past it without an answer. Now the page ends before such an entry, and a call that would begin with it waits up to two seconds for the name, and then gets 503.
All the names that the page lacks are asked for at once. If the plan brings the name in more than five minutes, or it has not come five minutes after the entry was first read, the entry is given with the status `incomplete`.

**A first try** gave the 503 at once. In a recorded run, readers then called a thousand times within one round trip, gave up, and missed 33 answers.

**Ways not taken.** Refusing for as long as the name is missing lets one hidden zone block all later answers for 30 days. A new status alone would make every reader handle it, though on an open link the answer is a round trip away.

**Tests.** `ApiServerTest.anInboxEntryWhoseNameIsNoLongerHeldIsNotPendingAgain`, which got `pending` before; `anInboxStopsBeforeAnAnswerWhoseNameIsAboutToComeAgain`; and `InboxHoldsTest`.

**Cost.** An inbox's later answers can wait five minutes behind such an entry. Each gateway counts that time for itself, in memory. The two orders still let the name go, so in an outage the ticket's 503 lasts until the link returns.

## What the independent checks tried

The independent check read an answered ticket after `names drop` and after a restore. It gave 503 and then 200, and never 202.

The independent check read an inbox after `names drop`, with the link up and down, and after a zone was hidden. Pages ended before the missing name or gave 503, and no entry was pending. It found that an inbox also waited for a name that nobody had asked for (`ds_lookup_blocks_inbox_of_half_upgraded_island`).
