# A full copy with a large name ended a small subscriber

Script: `first_copy_of_large_name_kills_small_subscriber`. Part of KC3. Found while the first fixes for memory were made.

**How it showed.** A site of 256 MiB subscribed to a zone with a name of 15 MB, and ran out of heap.

**Cause.** The builder held the name as objects, as packed bytes, in a node, and several times more while its shard was repacked.

**Fix.** [Any name is now held in a small heap, and one rule bounds its edits.](../large-names.md) That page has the cost. So `zone-stopped` advises `refill` for every cause again.

**Test.** `SmallMachineIT.theLargestNameComesByAFullCopy`.

## What an independent check then tried

An independent check gave 0.5.0 and this version 70,000 shuffled records with repeats and mixed TTLs, and got equal zones. Data of a killed 0.5.0 opened whole, and a subscriber at 0.5.0 stayed equal through 100 updates. A first copy with a name of nearly 16 MiB reached a site of 256 MiB. In one of three runs of `names_at_the_room_of_a_small_heap`, the origin ran out of heap at the transfer.
