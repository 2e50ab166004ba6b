# A large name ended the smallest gateway of an island

Part of KC3, with no script. Found by the independent check of the fixes for memory.

**How it showed.** On an island with gateways of 256 MiB, 512 MiB and 2 GiB, 9 MB more for one name ended the smallest.

**Cause.** Only the heaps of the leader, and of the gateway that took an update, were asked.

**Fix.** [Any name is now held in a small heap, and one rule bounds its edits.](../large-names.md) That page has the cost. The room is the least of the members'.

**Test.** `SmallMachineIT.anIslandKeepsToTheRoomOfItsSmallestGateway`.

## What an independent check then tried

An independent check read the change and saw no fault. It did not run an island with unequal heaps.
