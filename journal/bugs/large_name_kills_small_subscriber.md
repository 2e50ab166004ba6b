# A neighbour's large name ended a small subscriber at every start

Found by the independent check of limits. The script, and its id among the known bugs, is `large_name_kills_small_subscriber`.

**How it showed.** Headquarters gave one name 6 MB of records. A site of 256 MiB ran out of heap, and again at each start, as the segment was in its log.

**Cause.** The site checked only the format's 40 MiB, and never its heap.

**Fix.** A command may not ask its own heap, or gateways would differ. So the leader logs its room for a name (`SetNameRoom`, `AgreedRoom`). The reader refuses longer columns before it unpacks them, and a script as soon as it takes a name past that room. The zone then stops under `zone-stopped`, as for any transaction that fails, and a retry takes it once the leader has more heap. Judging by the message's length was rejected: a few compressed bytes can make a large name.

**Cost.** The zone stays at its old serial meanwhile. A follower that is smaller than its leader is not protected, and nor is a first copy that holds such a name.

**Test.** `SmallMachineIT.aSubscriberStopsTheZoneOfTooLargeANameUntilItHasTheMemory`.
