# A log without its manifest cost a salvage all since the checkpoint

`damaged-log-manifest`. Left open by [the fix for an old table](old_log_table_costs_salvage_newer_updates.md).

**How it showed.** A lone gateway's `log/CURRENT` or `MANIFEST` was damaged or gone. `salvage` gave only the checkpoint, though every entry was whole.

**Cause.** RocksDB cannot open a store without them, and its repair cannot be called from Java.

**Fix.** A damaged log is always read file by file. Each table is walked from both ends, since a walk stops at damage. The write-ahead files are copied into an empty store, which replays them. Entries that were deleted can come back in this way, and [the check of terms](salvage-joins-two-histories.md) stops at them.

**Test.** `DamagedFolderTest.aLoneGatewayIsSalvagedWholeWithoutTheListOfItsLogsFiles`, with entries in both kinds of file.

**Cost.** Such a salvage copies the log's entries after the checkpoint into `scratch/`.

## What the independent checks tried

The independent check deleted `CURRENT` and emptied the manifest, and the salvage reached the last serial. With `SYNCED` lost as well as `CURRENT`, the preview wrote an empty manifest, and the salvage that followed lost what the preview had listed.
