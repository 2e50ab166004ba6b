# K74: a large change from a primary exhausted the heap

From the project's own records.

**How it showed.** With 128 MiB of heap, a long IXFR ended the process.

**Cause.** Its limit of 256 MiB took no account of the heap, or of the other checks under way. The AXFR that replaces a refused IXFR had no limit on its difference at all, and neither had `zone load`.

**Fix.** `HeapShare` gives all the checks together a quarter of the heap, for deltas and differences. A load's difference has a quarter of its own. Past it the change is refused with the cause, and a followed zone raises `transfer-failed`.

**Tests.** `LargeTransferTest.aDeltaThatTheHeapCannotHoldIsRefused`, which was the expected failure, and `soIsADifferenceBetweenCopies`.

**Cost.** A change that fitted by luck in more than a quarter of the heap is now refused. An IXFR that is refused only because others hold the share is replaced by an AXFR, which merges its serials.

## What the independent checks tried

The independent check changed the TTL of 200,000 records at BIND, with 128 MiB of heap at the gateway. The IXFR and the AXFR's difference were both refused with the cause, `transfer-failed` was raised, and the gateway went on at the old serial.
