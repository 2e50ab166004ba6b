# A followed zone from a restored island is refused

Script: `followed_zone_from_restored_island_is_refused`, in checks/known. Found by the independent check of the fixes for primaries.

Still open, with no attempt. The new island raises `primary-behind`, and the zone misses. The likely cause is that `OwnSerials.handOver` raises the serial to the floor for a followed zone too.
