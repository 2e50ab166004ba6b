# A vouched node spent its wait alone

Script: `vouched_node_spends_its_wait_alone`. Found by the independent check of the fixes to storage.

**How it showed.** An old folder was vouched for and started 10 s before any peer. It elected a leader with the first to come, before the one that knew better, and a saved name was denied.

**Cause.** [Its 5 s](k09-vouch-for-an-old-folder.md) ran from its own start.

**Fix.** They run only while enough members are there to elect a leader.

**Test.** `DiskFaultTest.anOldFolderIsRefilledThoughItWasVouchedFor` now starts the node 10 s early, and fails without the fix.

**Cost.** None, since a node without a majority could do nothing anyway.

**A bug that the fix caused.** `vouched_node_waits_for_removed_members`: the wait went by the voters of the last checkpoint. An island that had just been reduced to one gateway waited for ever for the others. It now goes by the log's latest voters (`DiskFaultTest.aFolderThatWasVouchedForDoesNotWaitForMembersThatWereRemoved`, which timed out before).

**A gap in that repair.** `vouched_node_waits_for_replaced_members`: members that were replaced while the node was stopped are in no log of its own. The wait now also begins once a majority runs of the voters that any running peer names (`DiskFaultTest.norForThoseThatWereReplacedWhileItWasStopped`, which timed out before).

## What the independent checks tried

The script passed, but the independent check found that the repair took its members from the last checkpoint. A gateway that was vouched for after its two peers had been removed waited for them for ever (`vouched_node_waits_for_removed_members`).

The independent check of the second repair vouched for whole islands after members had been added, replaced and removed, at sizes of five, three, two and one, and each came back with its updates. A gateway whose peers were changed while it was stopped still waited for ever for the old ones, though it had a running majority with the new (`vouched_node_waits_for_replaced_members`). Version 0.3 did not wait.

The independent check of the third repair ran the three earlier scripts, which passed, and found no outvoting with two vouched gateways of five, though by reading a waiting peer's empty list of voters passed for a majority. A replaced member that came up again with its stale voters started the wait too soon, and an old folder then outvoted a saved update in four runs of four (`replaced_member_spends_vouched_wait`). That came with this repair, and version 0.3 failed in the same way.
