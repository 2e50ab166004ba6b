# A large IXFR merged serials

Script: `primarys_large_ixfr_merges_serials`. KW11. Shown by the independent check of known bugs.

**How it showed.** Four reloads of 150,000 records each became one step.

**Cause.** `TransferReader` held all of an IXFR's deltas, and gave up past 256 MiB or the heap's share. `Check` answered every failure of an IXFR with an AXFR, also a broken connection, or a share that other checks held.

**Fix.** The reader keeps the whole deltas that fit, and reads the rest only to see that the transfer ends soundly. The check applies those, and asks again.
Hanging up early would save traffic, but the deltas might then lack their TSIG, or be part of a broken transfer.

Once deltas have begun, the primary is known to have them. If they break off, or not even one fits, the check fails under `transfer-failed` and is tried again. Only `rewind` skips them.

**Tests.** `EverySerialTest`: `whenTheChangesTogetherOutgrowTheHeap`, `whenAnotherCheckHoldsTheHeap`, `whenIxfrsBreakOffForAWhile`, `whenTwoIxfrsAreRefused` and `aChangeThatNeverFitsIsSkippedOnlyOnAnOrder`.

The first script could never pass. It read the serials from the gateway's history, which keeps 16 MiB when no subscriber needs more, and one of these steps has 60 MB.
The one in `checks/mended` has the same workload and verdict, and a stopped subscriber for which the history is kept.

**Cost.** The rest of a large IXFR is sent again for each part. A zone whose IXFR always breaks off ages until an operator acts, where it used to go on by AXFR.
