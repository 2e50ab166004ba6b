# Deleting a large name ended a small gateway at every start

Script: `deleting_large_name_kills_gateway_for_good`. Part of KC3. Found by the independent check of the fixes for memory.

**How it showed.** A gateway of 256 MiB took a name of 9 MB by `zone add`, and ran out of heap each time that it applied the update that deleted it.

**Cause.** Only additions were compared with the heap, and only before they were proposed.

**Fix.** [Any name is now held in a small heap, and one rule bounds its edits.](../large-names.md) That page has the cost.

**Tests.** `UpdaterTest.aCommandRefusesToEditANameThatIsPastTheIslandsRoom`, and `SmallMachineIT.aNameThatHasGrownToTheRoomCanBeDeleted`.

## What an independent check then tried

An independent check ran `names_at_the_room_of_a_small_heap` three times. Deletions within the room were taken, and those past it were refused.
