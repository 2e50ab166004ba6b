# A neighbour's zone list ended a small site

`neighbours_zone_list_kills_small_site.py`. The independent check of sizes found it.

**How it showed.** A gateway of 256 MiB subscribed to one zone of an island that has 100,000. It ran out of heap, and did again at each start.

**Cause.** Every listed zone takes 1.1 kB of heap, measured at 40,000 zones, and nothing weighed the list.

**Fix.** `ListRoom` refuses a list that would not fit the smallest gateway, before it is decoded and again as it grows. The alarm `feed-rejected` gives the reason, and the list is asked for again each hour.

**Cost.** That island's whole replicas then go stale. The heap is known from the logged room for large names, which a gateway with 2 GiB or more does not state. So over 700,000 zones can still end one of 2 GiB.

**Not done.** Sending a site only the part of the list that it needs would serve it instead, but the list's signed root covers all of it.

**Test.** `LongListTest.aListThatWouldNotFitTheSmallestGatewayIsRefusedUntilItHasMoreMemory` and `soIsOneThatGrowsPastItLittleByLittle`.
