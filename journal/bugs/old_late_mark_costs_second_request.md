# An old late mark costs a second request

**Fixed.** Script: `old_late_mark_costs_second_request`. Found by an independent check of the fixes for wanted names.

**How it showed.** A lone confirmed lookup took two requests.

**Cause.** A feed had answered the earlier tickets. With none open, their reply did not clear the name's mark.

**Fix.** `Resolution.wake` tells `LateTickets` of every arrival.

**Test.** `ConfirmationsTest.aLateTicketThatAFeedAnsweredCostsTheNextNoSecondRequest`.

**Cost.** One probe of the store for each name that arrives.

## What an independent check then tried

An independent check ran the script on real processes. The lone lookup took one request.
