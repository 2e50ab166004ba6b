# A repeated confirmation gets an earlier denial

**Fixed in part.** Script: `repeated_confirm_gets_earlier_denial`. Found by an independent check of the fixes for wanted names.

**How it showed.** A host repeated a lookup with `confirm=true` after the name had been saved. It got its pending ticket, and then the older denial.

**Cause.** Only a new ticket was noted as late.

**Fix.** A repeat goes through the log. If the request has left, `LateTickets` has the ticket wait for one more, once in its life.

**Test.** `ConfirmationsTest.aRepeatedConfirmationWaitsForOneMoreRequestHoweverOftenItIsMade`.

**Cost.** Each repeat takes a log entry, and needs a leader. A host that polls by repeating its lookup waits two round trips for a denial. Fetching the ticket costs neither.

**Left.** A repeat during that second request still gets its denial (`aRepeatDuringTheSecondRequestGetsNoEarlierDenial`, expected to fail). T3 demands the same ticket while it is pending, which rules out a new one. If every repeat delayed that ticket, a host that polls would never be answered. A gateway whose disk is nearly full shows the ticket and notes nothing, for T12.

**Why no fix keeps every promise.** Take a host that repeats its lookup more often than once a round trip. Every denial that reaches its island then left the origin before some repeat. So the gateway must do one of four things:

| way | what it breaks |
|---|---|
| Keep the ticket pending. | P6: the ticket is never answered, and the link carries a request each round trip. |
| Give a late repeat a new ticket. | T3 |
| Refuse a late repeat. | T3, for up to a round trip, also for a host that only lost the first reply. |
| Answer with that denial, as now. | It is older than the last repeat, though never older than the ticket. |

The test that is expected to fail repeats at 36 s and wants no answer at 44 s. The one that passes repeats at 32 s, during the same request, and wants one then. No rule can meet both. A host that needs a later denial asks again once its ticket is answered, which gives a new one.

## What an independent check then tried

An independent check saw the script pass, and then polled with `confirm=true` across three gateways. Names of whole, partial and outside zones, aliases and a DS set were all answered. So were names whose leader was killed, or whose zone or resolver was removed meanwhile.
