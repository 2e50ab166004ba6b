# An answered ticket was pending again

Script: `answered_ticket_is_pending_again` (K30). It was a documented limit.

**How it showed.** After `names drop` or `unsubscribe`, a ticket that had given 200 gave 202.

**Cause.** A ticket stores no answer, which is read from the zones at each fetch. If its name was no longer held, it was described like one that had never been answered.

**Fix.** Such a ticket gives 503, and its name is asked for again as before.

**Test.** `ApiServerTest.anAnsweredTicketWhoseNameIsNoLongerHeldIsNotPendingAgain`. Without the fix it gets 202.

**Cost.** That reply has no `expected_at`.

**Still open.** In an inbox, the entry of such a ticket still has the status `pending`. Refusing the page would let one hidden zone block all later answers for 30 days. And the two orders still let the name go, so in an outage the 503 lasts until the link returns. Keeping the names of answered tickets through them was not tried.

**Test of what is open.** `ApiServerTest.anInboxEntryWhoseNameIsNoLongerHeldIsNotPendingAgain` shows K30.

## What the independent checks tried

The independent check read an answered ticket after `names drop` and after a restore. It gave 503 and then 200, and never 202.
