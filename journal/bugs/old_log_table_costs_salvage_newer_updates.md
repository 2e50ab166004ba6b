# An old table of the log cost a salvage all newer updates

Script: `old_log_table_costs_salvage_newer_updates`. Found by the independent check of the fixes to storage.

**How it showed.** The footer of a table that the checkpoint covered went bad. `salvage` dropped the whole log, though the later entries were whole in other files.

**Cause.** RocksDB opens every table when it opens a store, and gave up at that one.

**Fix.** The remains are opened without those checks, so such a table fails only the reads that need it. The log has since come to be [read file by file](damaged-log-manifest.md).

**Test.** `DamagedFolderTest.aLoneGatewayIsSalvagedWithoutAnOldTableOfItsLog`, with the table cut short and deleted. Both fail without the fix.

**Cost.** None.

## What the independent checks tried

The independent check read the repair and ran its script again, which passed. It tried no further variant.

The independent check overwrote the log's write-ahead file, and the salvage kept what the tables held and reported the loss.
