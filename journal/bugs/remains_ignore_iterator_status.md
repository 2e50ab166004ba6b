# The salvage of a damaged log ignored its iterator's status

Found by reading `RocksRemains.readTable`. **It lost nothing.**

**What was feared.** A RocksDB iterator that meets damage just ends, and only its status says why. Rows could have gone missing unseen, or wrong ones come through.

**What was tried.** `RocksRemainsTest` flips a bit at 10%, 50% and 90% of a table of 10,000 rows. The walks from both ends give every row but those of the damaged block, and no wrong one, with or without the check.
The only caller is `Salvage`, which has by then reported that the log is damaged, and which ends its replay at the first gap. So rows between two damaged blocks are of no use to it either.

**Change.** The status is now read, so the log names the damaged file. The only other iterator, in `RocksStore.scan`, already checked its own.
