# An overtaken reply brought a hidden zone back

A suspicion about hiding in the list of known bugs, which nobody had tried.

**How it showed.** `HidingTest.aReplyThatTheListHasOvertakenDoesNotBringAHiddenZoneBack` holds back a reply, hides the zone, lets the new list through, and then delivers the reply. Without the fix the replica was there again. With the link cut at that moment, it would be served through the blackout.

**Cause.** Lists and replies travel on different channels. A reply may rightly make a replica that no list has named yet, and `ReplyReader` did not ask which was later.

**Fix.** In format 4, a reply about a zone that is not here counts as its removal if the list is later than the reply and lacks the zone. Both times are the origin's. Tickets for its names ask again.

**Cost.** None was seen.

## What the independent checks tried

The independent check read the change, and hid a zone during a drain while a host kept asking for a name in it. The record did not come back, but the check did not force a reply to be overtaken.
