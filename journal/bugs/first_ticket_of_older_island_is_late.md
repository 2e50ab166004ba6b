# An older island's first tickets are late

Script: `first_ticket_of_older_island_is_late`. Found by the independent check of [the fix that caused it](replay-at-an-island-formed-again.md).

**How it showed.** Mars subscribed before Earth was formed, and missed an Earth name before their first contact. The answer came one round trip after the ticket's expected time.

**Cause.** Earth takes the subscription for a possible replay, and reads nothing from Mars until Mars names its epoch. The ticket's estimate does not know that.

**Fix.** Each frame is judged by its own time, so the request is read. The sender repeats at once each channel whose first fragment is older than the reader.
Adding a round trip to every ticket before a first contact would have made the usual estimate wrong.

**Test.** `FirstContactTest.aRequestIsReadAtOnceThoughAnEarlierMessageIsOlderThanItsReader`, which fails without the fix.

**What remains.** A request that was itself written before its reader was formed still takes a round trip more, and so do those behind it.

## What an independent check then tried

An independent check read the change and ran the script. The answer came 0.7 s after the ticket's time, on a round trip of 8 s.
