# Misses for many sites ended a small site

`misses_for_many_sites_kill_small_site.py`. The independent check of limits found it.

**How it showed.** A gateway of 256 MiB looked up one name of each of 2,000 sites, and ran out of heap then and at every start.

**Cause.** Each `Origin` took about 50 kB, in caches and queues that were made at their full size.

**Fix.** Those start empty, and all origins share one cache of requests. Origins are charged to [the room](../room-for-names.md), of which they get half at most.

**Cost.** A miss for a further island is refused past that half.

**Test.** `RoomTest.originsTakeAtMostHalfOfTheRoom` and `StateMemoryTest`.
