# A disk that filled during a large change ended the gateway

Script: `full_disk_kills_gateway`. Found by the check of the cluster's core.

**How it showed.** A write to the store failed for lack of room. Within 5 s the process ended, and local names no longer resolved.

**Cause.** A scan first hands the pending writes to RocksDB. After a failed write every scan therefore threw, also in timers that only read.

**Fix.** A read no longer depends on a write. If RocksDB refuses the pending writes, the scan merges them in. They stay pending, so a later write, sync or checkpoint reports the full disk.

**Test.** `OverlayTest`, on a store that refuses writes. Its first scan threw without the fix.

**Cost.** None while writes succeed.

**A way not taken.** Catching the failure in every timer. Each would have stopped half way, ten times a second, for as long as the disk was full.

## What the independent checks tried

The independent check started a gateway on a full or nearly full disk eight times, and the process never ended. It did not fill the disk under load.
