# An older island's first tickets are late

Script: `first_ticket_of_older_island_is_late`. Found by the independent check of [the fix that caused it](replay-at-an-island-formed-again.md).

**How it showed.** Mars subscribed before Earth was formed, and missed an Earth name before their first contact. The answer came one round trip after the ticket's expected time.

**Cause.** Earth takes the subscription for a possible replay, and reads nothing from Mars until Mars names its epoch. The ticket's estimate does not know that.

**Still open.** It is the cost of that fix, and its script is in `checks/known`. Until it hears from Earth, Mars cannot tell when Earth was formed.
Adding a round trip to every ticket before a first contact would make the usual estimate wrong. Reading the newer frames would keep Mars from repeating the older at once. Neither was tried.
