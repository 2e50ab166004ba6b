# Two spells of read errors stopped an island for good

Found by the independent check of the core (`two_read_errors_stop_island_for_good`), on 47f2fd86d. Two gateways on one storage array had half a second of EIO, twice. No update was saved until they were restarted.

**Cause.** At its second damage, a gateway leaves the log to be refilled, if the others are a majority. Each judged that by the other's last greeting, so both left. That way out, unlike a damaged start, never read the folder again.

**Fix.** Both ways now share `awaitCheckpointOrReread`: while no leader is heard, the folder is read again, with growing pauses. Waiting some ticks before leaving would make the race rarer, but not end it. It cost nothing.

**Test.** `DiskFaultTest.aMajorityWhoseReadsFailTogetherComesBackEachTime`.
