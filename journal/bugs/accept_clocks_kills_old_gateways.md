# `accept-clocks` ended the gateways that still ran 0.1

Script: `accept_clocks_kills_old_gateways`. Found by the check of the operator's tools.

**How it showed.** In a half-upgraded island, the two gateways of 0.1 crashed on the order's log entry, and again at every start.

**Cause.** Its route did not look at the island's format.

**Fix.** It is refused before format 2. The other routes' two copies of that check are now `Orders.requireFormat`.

**Test.** `AcceptClocksTest`. Without the fix the order is not refused, and the call times out.

**Cost.** None.

## What the independent checks tried

The independent check only read this change, and found no fault.
