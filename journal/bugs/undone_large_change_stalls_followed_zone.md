# A serial too large for the heap stopped a followed zone

Script: `undone_large_change_stalls_followed_zone`. KC40. Found by the independent check of the fixes for primaries and loads.

**How it showed.** A primary added 100,000 records by mistake, and took them back. A small gateway stayed at the serial before, until `rewind`. 0.5.0 had skipped both by a whole copy.

**Cause.** One serial waited whole on the heap, and [an earlier fix](primarys_large_ixfr_merges_serials.md) forbade the copy that would skip it.

**Fix.** If an IXFR's first delta does not fit, `NextVersion` builds the zone that it leads to, as an AXFR does and with the same admission. `DifferenceParts` then works out the difference a part at a time, and the parts are staged as one transaction. A whole copy whose difference does not fit goes the same way.
A deletion is kept as a hash of eight bytes. The records that match are counted, so a collision refuses the delta.

Reading the delta in windows, by repeated IXFRs, was weighed. A name's edits must be in one part, and a primary sends them in any order.
The first attempt sorted all hashes at once, which doubled their room. That was blamed for a failure of the new test, which went on failing: it read only the first page of the history.

**Tests.** `EverySerialTest.whenSingleChangesOutgrowTheHeap`. `whenAnotherCheckHoldsTheHeap` now expects every serial at once. `aChangeThatNeverFitsIsSkippedOnlyOnAnOrder` expected the stall; `brokenIxfrsAreSkippedOnAnOrder` tests the order instead.

**Cost.** Each such serial reads the whole zone, and needs memory for a second copy of it, outside the heap.

## What an independent check then tried

An independent check had BIND add 110,000 large records, change all their TTLs, replace their data and delete them, for a gateway of 256 MiB. The gateway was killed three times while it took the change of TTLs, and each time came back at the serial before. It then went on by IXFR alone, and ended equal to its subscriber, with no alarm. An island of three gateways and a subscriber at 0.5.0 were not tried.
