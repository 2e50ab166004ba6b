# The preview of `salvage` ruined a log that had lost two files

Script: `salvage_preview_destroys_log`. Found by the independent check of the disk fixes.

**How it showed.** A log had lost `CURRENT` and `SYNCED`. The preview listed serial 201 and said that nothing was changed. The salvage then kept serial 1.

**Cause.** A store without a sync mark was opened to write at once. Without `CURRENT`, RocksDB began a new store there, by whose empty manifest the tables were deleted.

**Fix.** A folder with tables or write-ahead files and no `CURRENT` is damaged, and is not opened. The rule is in `RocksStore`, so it also holds for a start and for a relay's store.

**Test.** `RocksDiskTest.tablesThatLostTheirIndexAndMarkAreNotTakenForANewStore`. Without the fix the folder opened without an error.

**Cost.** None known.
