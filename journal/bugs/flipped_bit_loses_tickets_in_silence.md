# One flipped bit lost tickets in silence

Script: `flipped_bit_loses_tickets_in_silence`. Found by the check of the cluster's core.

**How it showed.** A bit went bad in the length of a record in the running store's write-ahead file. After the next checkpoint and a restart, 29 of 30 tickets gave 404, and the gateway said that it was healthy.

**Cause.** A running store never reads that file. A checkpoint copied it unread and took its checksum from the copy. At the start RocksDB took the bad length for a torn end and dropped the rest, so the store was older than the checkpoint's position.

**Fix.** A checkpoint counts only once its copy of the store has been opened (`RocksCopy.readBack`). The copy must have the source's last sequence number, the same tables, and at least as many writes outside tables. That is checked after the manifest's checksums were taken, so no damage can come in between. If it fails, the last checkpoint stays, and the node goes back to it and redoes what followed.
Saved stores are now opened with no forgiveness for a torn end, since they have none.

Two more places had the same mistake. The zones' files were listed unread, and now have their frames checked. And after a failed log entry a node went back to its checkpoint without the checks of a start.

**Tests.** `DamagedFolderTest.eachFileInTurnGivesRightAnswersOrARefusalWithAnAlarm` damages each file of a whole gateway's folder on RocksDB, in three ways, running and stopped, on one gateway and on three. With the reading back taken out, all four cases with a running gateway fail at the write-ahead file: the backup passes its check and cannot be restored.
`RocksDiskTest.aCopyWithAHoleInItsWritesIsNotReadBack` fails too.

**Cost.** Each checkpoint replays the write-ahead files once in the background, usually under 8 MiB, and reads its new files a second time. We did not time it. Checkpoints still take at most a tenth of a busy time, so slower ones come less often.

**Ways not taken.** The last sequence number alone is not enough: RocksDB passes over zeros in the middle of a write-ahead file, and if the next block begins with a whole record it says nothing. Hence the count of writes. Comparing every row with a snapshot of the source would be exact, but would read the whole store at each checkpoint.

## What the independent checks tried

The independent check looked for sound checkpoints that the reading back would refuse. It took 24 backups of a lone gateway under 8,000 updates of large records, with 8 kills between them, and about 100 of an idle one. None was refused and no update was lost.
