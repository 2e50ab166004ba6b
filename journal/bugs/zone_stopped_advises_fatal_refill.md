# An alarm advised a full copy that could end the gateway

Found by reading the fixes for memory. The script `first_copy_of_large_name_kills_small_subscriber` shows what a copy does.

**How it showed.** `zone-stopped` offered `refill` for a zone that had stopped for lack of heap.

**Cause.** The advice did not depend on the cause, and a full copy is not compared with the heap.

**Fix.** If the latest failure was for heap, the alarm warns against a copy. Only one cause is kept for each origin, so the usual advice names that exception too.

**Cost.** None. The copy itself is still not bounded, so the script still fails.

**Test.** `SmallMachineIT.aSubscriberStopsTheZoneOfTooLargeANameUntilItHasTheMemory`.

## What an independent check then tried

An independent check read the change and its test, and found no fault. It did not read the alarm on a running gateway.
