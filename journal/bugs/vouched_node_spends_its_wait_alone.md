# A vouched node spent its wait alone

Script: `vouched_node_spends_its_wait_alone`. Found by the independent check of the fixes to storage.

**How it showed.** An old folder was vouched for and started 10 s before any peer. It elected a leader with the first to come, before the one that knew better, and a saved name was denied.

**Cause.** [Its 5 s](k09-vouch-for-an-old-folder.md) ran from its own start.

**Fix.** They run only while enough members are there to elect a leader.

**Test.** `DiskFaultTest.anOldFolderIsRefilledThoughItWasVouchedFor` now starts the node 10 s early, and fails without the fix.

**Cost.** None, since a node without a majority could do nothing anyway.

**A bug that the fix caused.** `vouched_node_waits_for_removed_members`: the wait went by the voters of the last checkpoint. An island that had just been reduced to one gateway waited for ever for the others. It now goes by the log's latest voters (`DiskFaultTest.aFolderThatWasVouchedForDoesNotWaitForMembersThatWereRemoved`, which timed out before).

## What the independent checks tried

The script passed, but the independent check found that the repair took its members from the last checkpoint. A gateway that was vouched for after its two peers had been removed waited for them for ever (`vouched_node_waits_for_removed_members`).
