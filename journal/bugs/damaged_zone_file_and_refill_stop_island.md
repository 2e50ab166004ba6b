# A damaged zone file and a refill stopped an island of three

Script: `damaged_zone_file_and_refill_stop_island`. Found by the check of the cluster's core.

**How it showed.** The leader sent a damaged zone file to an empty member, and then gave up its own folder. Two of three waited for a majority.

**Cause.** [The report of a bad copy](followers_bad_disk_takes_leader_out.md) made the leader reopen its folder, though its zones in memory were sound.

**Fix.** The same: it checks its checkpoint, and writes a new one from memory.

**Test.** `LargeZoneFileTest.aLeaderThatSendsItToAnEmptyMemberWritesItAfresh`. Without the fix the empty member never served.

**Cost.** None.

## What the independent checks tried

The independent check only read this fix, and found no fault.
