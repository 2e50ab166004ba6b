# A damaged file of large values entered every checkpoint

Script: `damaged_blob_file_enters_checkpoints`. Found by the check of the cluster's core.

**How it showed.** A byte went bad in a new `.blob` file. The next checkpoint took it under a good checksum. Each IXFR then failed and took the gateway out of the log for 2 s, for good.

**Cause.** A checkpoint checked only its new `.sst` files, because RocksDB's Java interface has no such call for the others.

**Fix.** `BlobFile` checks the header, every record and the footer of each new file as the checkpoint is sealed. Opening the copy does not read these files, so that alone would not do. An earlier version's backup may hold such a file, so a restore reads round damaged history as [a salvage does](damaged_history_loses_lone_gateway.md).

**Test.** `RocksDiskTest.everyByteOfAFileOfLargeValuesIsChecked` changes each byte of a real file and cuts it at each length. It fails without the check, and would also fail if RocksDB changed the layout.

**Cost.** One more read of each new file.

**Ways not taken.** An iterator can be limited to the new tables, and would then read their large values through RocksDB alone. But a compaction writes new tables that point at old files, so a long blackout's history would be read again and again. RocksDB can also keep a checksum of each whole file, but Java cannot read that of a `.blob`.

## What the independent checks tried

The independent check flipped a bit in a checkpoint's file of large values, zeroed a page of it, and deleted it. Each time `salvage` gave every update.
