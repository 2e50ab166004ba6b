# A small receiver could not use spare repair

Script: `small_receiver_cannot_use_spare_repair`. Found by the independent check of the fixes for memory.

**How it showed.** A site of 256 MiB stood still for a round trip in a backlog of 14 MB with 1% loss. 0.5.0 did not.

**Cause.** [A fix](backlog_on_long_links_exhausts_heap.md) made the receiver forget symbols past an eighth of its heap, though the rest was free. Each was one more unknown in every repair.

**Fix.** `SoftSymbols` keeps them by soft references, in pages of 256, and a decoder looks them up without holding them. Java frees them before the heap runs out.

**Ways not taken.** One soft reference to the whole decoder would pin it while it is in use, which is when memory is asked for. Telling the sender to cover less would not help with a sender at 0.5.

**Cost.** The heap stays fuller during a backlog. If it is needed, a loss still costs a round trip.

**Test.** `CodingMemoryTest.spareRepairOfALargerSenderStaysInTheRoomAndMakesGoodEveryLoss`.

## What an independent check then tried

An independent check ran the script once. The longest stand was 2 s, against a round trip of 40.
