# A contact of centuries carried nothing

Script: `long_fast_contact_carries_nothing`. Found by the check of links, feeds and misses.

**How it showed.** Over one contact of 10 Gbit/s and 300 years, no update, heartbeat or request was ever sent.

**Cause.** The room on a link was the difference of two counts of the bytes left in the window. Both saturated at the largest long, so it was 0. `Timing.capacity` had the same subtraction.

**Fix.** `Window.bytesBetween` counts the bytes of a period directly, and both use it.

**Test.** `UselessWayTest.aContactOfMoreBytesThanALongCanCountCarriesMessages`. Without the fix no message arrives.

**Cost.** None.

## What the independent checks tried

The independent check only read the new arithmetic, and found no fault.
