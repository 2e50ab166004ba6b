# A backlog on long links exhausted the heap

Found by the independent check of limits. The script, and its id among the known bugs, is `backlog_on_long_links_exhausts_heap`.

**How it showed.** A gateway of 256 MiB sent 30 MB to each of three islands a light minute away, and ended with `OutOfMemoryError`.

**Cause.** Sessions keep packets for repair. Their bound was a fixed 180 MB, twice that heap. It left out every span under 4,096 packets, the encoders' windows, and the decoders' symbols and equations. The queues of arrived packets and of peers' messages had fixed bounds too.

**Fix.** `Share` names parts of the one `HeapBudget`. `CodingMemory` counts both ends of all sessions against an eighth of the heap as frames pass, and those that hold most forget their oldest symbols. `PacketBuffer` and `PeerInbox` have a share each.

**Cost.** On a small machine repair covers fewer packets: 7,600 at 256 MiB. A sender repeats the older ones from custody. A receiver that has forgotten what a larger sender's spare repair covers cannot use that repair, so those losses wait for a round trip.

**Test.** `CodingMemoryTest`.
