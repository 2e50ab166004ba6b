# Waiting inbox calls shut out HTTP lookups

Script: `waiting_inboxes_shut_out_http_lookups`. Found by the check of clients and access.

**How it showed.** With a heap of 1 GiB and 4,096 hosts waiting for their inboxes, every lookup over HTTP got 429.

**Cause.** A call is charged 32 KiB for as long as it waits, so the polls took the whole half of `Budget` that is for calls without a token.

**Fix.** A poll with `wait_s` is refused once three quarters of its half are in use. The last quarter stays for calls that end soon. The half for calls with a token has the same rule.

**Test.** `BudgetTest.waitingCallsLeaveRoomForLookups`. It calls the new method, so it was not run without the fix. Only the script covers the route's use of it.

**Cost.** A heap of 1 GiB lets 3,072 polls without a token wait, and 4,096 need a third more. While memory is that full, a poll with `wait_s` is refused even if its inbox has answers; one without `wait_s` gets them.
