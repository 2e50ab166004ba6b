# A full disk passed for damage

Script: `full_disk_passes_for_damage`. Found by the check of the cluster's core.

**How it showed.** A disk was full only now and then. A lone gateway raised `untrusted-folder`, and took no update until it was restarted.

**Cause.** Opening the log has to write, and any failure in opening it was taken for damage.

**Fix.** A failed write has its own exception, `UnwritableException`. RocksDB names a full disk itself. Beyond that, a log that has just been read whole can fail to open only by a write, and so can the copying of the native libraries. Such a failure stops the node until the disk works. `salvage` made the same mistake, and would have gone on without the log; it now fails instead.

**Test.** `DiskFaultTest.aDiskThatFillsWhileTheLogIsOpenedIsNotTakenForDamage` ended in `untrusted-folder` without the fix.

**Cost.** None.

## What the independent checks tried

The independent check had a start run out of room while it copied its libraries, opened its log and opened its store. None passed for damage, and no sampled update was missing.
