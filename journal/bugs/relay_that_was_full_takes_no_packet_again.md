# A relay that had been full took no packet again

Script: `relay_that_was_full_takes_no_packet_again`. Found by the independent check of the system's limits.

**How it showed.** The relay passed on its whole backlog, but its disk stayed at the mark, also after a restart.

**Cause.** RocksDB frees deleted rows only as more is written, and the relay refused all writes.

**Fix.** `RelayDisk` compacts the store while the disk is nearly full, as a gateway does. A relay also takes what it can pass on meanwhile. See [what a nearly full disk refuses](../refusing-by-steps.md), which also gives the cost and the options that lost.

**Test.** `RelayDiskTest`, on a real store.
