# Transfers read a huge name before they were charged for it

First seen in one run of three of `names_at_the_room_of_a_small_heap`. It has no K id. The script is `checks/mended/transfers_of_huge_names_at_once_exhaust_heap.py`.

**How it showed.** An AXFR of a zone with a name of 16 MB ended a gateway of 256 MiB with `OutOfMemoryError`. Of twelve at once, eleven were refused. IXFRs of a deletion of 190,000 records, 24 at once, ended it in two runs of three.

**Cause.** [`TransferRoom`](transfers_of_large_name_exhaust_heap.md) lets eleven transfers read at once in that heap, and charges a piece only after it has been read.

| transfer | held without a charge | now |
|---|---|---|
| AXFR | a copy of a whole shard | `RecordBatches` gives at most 256 KiB at a time, and cuts a larger name between its records. A zone's digest and its copies read the same batches. |
| IXFR | a step as it was stored, while it waited for a thread, and then an object for each record too | The step is charged in the task that reads it. Its records are unpacked one by one as messages are made. |

**What failed.** The first test of IXFR had records of 10 kB, and passed without the fix. Those are unpacked faster than steps are read, so the steps did not pile up. With three such steps the history was trimmed, and the test got an AXFR.

**Cost.** An IXFR is charged for a step's script as well as its records. So fewer IXFRs of very long records run at once: 4 or 5 of 12 in one run, against 6 to 9. The rest are refused and notified. Speed was not measured.

**Tests.** `WholeZoneReadingTest.largeNamesComeInSmallBatches` and `SmallMachineTransfersIT`. Without the fix, its test of IXFR failed in two runs of three.

## What an independent check tried

An independent check compared AXFRs, exports, IXFRs, a replica's copy and a restored backup with a model, on gateways of 256 MiB, with names on both sides of a batch's size and with updates during the AXFRs. All agreed, and twelve AXFRs at once of a name of a million records were whole. Six exports at once of that name ended the gateway (`exports_of_huge_name_at_once_kill_gateway`).
