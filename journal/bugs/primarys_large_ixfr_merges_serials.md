# A large IXFR merged serials

Script: `primarys_large_ixfr_merges_serials`. KW11. Shown by the independent check of known bugs.

**How it showed.** Four reloads of 150,000 records each became one step.

**Cause.** `TransferReader` held all of an IXFR's deltas, and gave up past 256 MiB or the heap's share. `Check` answered every failure of an IXFR with an AXFR, also a broken connection, or a share that other checks held.

**Fix.** The reader keeps the whole deltas that fit, and reads the rest only to see that the transfer ends soundly. The check applies those, and asks again.
Hanging up early would save traffic, but the deltas might then lack their TSIG, or be part of a broken transfer.

Once deltas have begun, the primary is known to have them. If they break off, or not even one fits, the check fails under `transfer-failed` and is tried again. Only `rewind` skips them.

**Tests.** `EverySerialTest`: `whenTheChangesTogetherOutgrowTheHeap`, `whenAnotherCheckHoldsTheHeap`, `whenIxfrsBreakOffForAWhile`, `whenTwoIxfrsAreRefused` and `brokenIxfrsAreSkippedOnAnOrder`.

The first script could never pass. It read the serials from the gateway's history, which keeps 16 MiB when no subscriber needs more, and one of these steps has 60 MB.
The one in `checks/mended` has the same workload and verdict, and a stopped subscriber for which the history is kept.

**Cost.** The rest of a large IXFR is sent again for each part. A zone whose IXFR always breaks off ages until an operator acts, where it used to go on by AXFR.

## What an independent check then tried

An independent check saw four large serials arrive in two IXFRs, with no AXFR. On a small gateway, a change that was too large and was then taken back stopped the zone until `rewind`, where 0.5.0 went on. While the change stood, `rewind` did not help, and later let the primary's older serial through with no alarm.
[The stall](undone_large_change_stalls_followed_zone.md) and [the older serial](rewind_of_stuck_ixfr_allows_older_serial.md) are mended.

It also judged the checks that had been changed:

- `primarys_large_ixfr_merges_serials`: the original is wrong. It reads steps from a history that the manual limits to 16 MiB without a subscriber, and X4 allows the whole zone there. It fails on the mended version, though BIND's log shows IXFRs from 1 and from 3 and no further AXFR. The replacement has the same workload and verdict, passes now, and fails on 185f5fcb with only serial 5 applied. It is as strict.
- `KeptUpdatesIT`, the zone kept in files: stricter, as it expects the refusal. That changes O23.
- `CatalogTest`, the failing catalog: rightly reversed, and it still requires the removal.
- `SerialsStepTest`, `Filing`, `Rig` and `checks/plant`: equivalent, by reading. `Filing` never uses `EarlierUpdates`.
- Seed 5108972 has left the known failures. It was not run again.
