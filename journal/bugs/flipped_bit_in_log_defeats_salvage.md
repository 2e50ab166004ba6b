# One flipped bit in the log defeated `salvage`

Found by the independent check of the core. Script: `flipped_bit_in_log_defeats_salvage`. It has no id in `KNOWN-BUGS.md`.

**How it showed.** For about half the places of a flipped bit in the log's write-ahead file, `salvage` ended with "Write batch content corrupted". Only a restore was left.

**Cause.** `RocksRemains` had RocksDB replay the file, and skip damaged records. After a damaged batch that spans two blocks of 32 KiB, that replay fails as a whole.

**Fix.** `WriteAheadFile` reads the blocks itself. Damage costs the rest of its block, and no more. Catching the failure would have been shorter, but would have lost the sound entries before the bit.

**Test.** `RocksRemainsTest.aFlippedBitInAWriteAheadFileCostsOnlyTheRestOfItsBlock`. With the old reader, one of its seven places gives the script's message.

**Cost.** 90 lines that know RocksDB's block format. The entries behind the damage are still lost on a lone gateway, which has no second copy (KL7).

## What an independent check then tried

An independent check flipped a bit in the write-ahead file, and in a table, of a log that spans the switch to format 6. The preview of `salvage` reported the damage, and reached the same position and serial from the checkpoint of either format. The script passes.
