# One order split the directory

Script: `order_splits_the_directory`. Found by the check of the operator's tools.

**How it showed.** Earth handed a suffix to Luna with one file, in which its own entry lacked `authority = true`. Earth applied both entries. Every other party applied only the first, for good.

**Cause.** The issuer checked its authority once for the whole order. The others check each statement against what those before it have left, and the entry that gives up a suffix goes first.

**Fix.** From format 4 an order is refused if any statement but its last ends the issuer's authority. The same goes for one that takes a key from the issuer, which would fail in the same way.
Before format 4 a new gateway refuses such an order without proposing it.
We thought of moving that statement to the end instead. The order would then be whole, but would still end an authority that the operator never meant to end.

**Test.** `OrdersTest.anOrderThatWouldEndItsIssuersAuthorityMidwayIsRefused`. Without the fix the order is taken.

**Cost.** An authority that resigns and hands over a suffix needs two orders. A directory that is already split is mended by giving the order again at an authority.

## What the independent checks tried

The independent check ran the script, whose order was refused, and read the other orders for the same mistake without finding it. By that reading, an authority that was still in format 3 would take the order as before.
