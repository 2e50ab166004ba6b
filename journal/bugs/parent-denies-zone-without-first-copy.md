# The zone above denied a followed zone that had no first copy

A lead of the independent check of the connectors, against promise A8. It has no script.

**How it showed.** While a primary refused a zone's first copy, the zone above gave NXDOMAIN for its names, on every island.

**Cause.** Lookups and zone lists knew only the zones that were here, or that a deed had promised.

**Fix.** The first failed check has the zone awaited, like one that has moved here (`Arrivals`). Its names miss, and the list has a mark unless it is hidden. The copy or `primary remove` ends that.
Names that the zone above has itself, or from a resolver, stay there. Otherwise a wrong address would take working names from every island.

**Test.** `FollowedMoveTest.theNamesOfAZoneWhoseFirstCopyFailsMissUntilItComesOrIsGivenUp`.

`PrimaryBehindIT` expected REFUSED for such a zone with none above it, and now expects a miss.

**Cost.** Those names miss, and the zone list changes once more.

**What is left.** The zone above answers until the first check ends, as it did before the order. It also does past 10,000 awaited zones. `andThoseOfMoreThanTenThousand` is expected to fail, as `many-first-copies-fail`.

## Lifting the bound

Each log entry in which a zone is awaited or arrives has all the claims worked out again. In a unit test that took 5 ms with 1,000 awaited zones, 51 ms with 10,000 and 236 ms with 50,000.

Then BIND gave a lone gateway a catalog, refused all its members, and was restarted with them. Another island held the zone above whole. All shared four cores, and each row is one run. 40 members' names were sampled.

| members | bound | denied while they failed | until the sampled copies had come | median update meanwhile |
|---|---|---|---|---|
| 10,000 | 1,000 | 36 of 40 | under 40 s | 5 ms |
| 10,000 | none | none, after 20 s | under 140 s | 33 ms |
| 100,000 | none | 16 of 40, after 40 s | 1 of 40 had come after 160 s | 650 ms |

In the last run the other island raised `misses-unanswered`. So with no bound, one wrong access list would hold up every working zone of the island, by that rate for hours. The changes that a gateway passes to its peers also carry all claims, and do not count them towards their limit.
That is worse than the denial of names which the island has never served. The bound was raised from 1,000 to 10,000, and `soDoThoseOfMoreThanAThousand` now passes. To end it, claims must be changed and passed on one at a time.

## What an independent check then tried

An independent check had seven first copies fail. Their names missed on three islands, also after a kill, until the copy or `primary remove`, and zones below them stayed served. A neighbour on 0.5.0 also missed a catalog's broken member. It found that names which the zone above answers by a wildcard or a DNAME, or gains later, miss too (`failed_first_copy_takes_wildcard_names`), as does the delegation's DS at an island that holds the zone above name by name.

An independent check had 10,000 first copies fail at islands of one and of three gateways of 256 MiB. Their names missed on both islands, also after kills. At the island of three, on four shared cores, only 6 of 20 sampled copies had come after 160 s, against all in 40 s with the old bound. Meanwhile updates took up to 0.5 s, and a gateway took 14 s to return, against 3.5 s.
