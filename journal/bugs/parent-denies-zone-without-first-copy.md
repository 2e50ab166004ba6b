# The zone above denied a followed zone that had no first copy

A lead of the independent check of the connectors, against promise A8. It has no script.

**How it showed.** While a primary refused a zone's first copy, the zone above gave NXDOMAIN for its names, on every island.

**Cause.** Lookups and zone lists knew only the zones that were here, or that a deed had promised.

**Fix.** The first failed check has the zone awaited, like one that has moved here (`Arrivals`). Its names miss, and the list has a mark unless it is hidden. The copy or `primary remove` ends that.
Names that the zone above has itself, or from a resolver, stay there. Otherwise a wrong address would take working names from every island.

**Test.** `FollowedMoveTest.theNamesOfAZoneWhoseFirstCopyFailsMissUntilItComesOrIsGivenUp`.

`PrimaryBehindIT` expected REFUSED for such a zone with none above it, and now expects a miss.

**Cost.** Those names miss, and the zone list changes once more.

**What is left.** The zone above answers until the first check ends, as it did before the order. It also does past 1,000 awaited zones, since each arrival has all their claims worked out again, which for a large catalog would take quadratic time. That bound comes from reading, and was not measured. `soDoThoseOfMoreThanAThousand` is expected to fail, as `many-first-copies-fail`.

## What an independent check then tried

An independent check had seven first copies fail. Their names missed on three islands, also after a kill, until the copy or `primary remove`, and zones below them stayed served. A neighbour on 0.5.0 also missed a catalog's broken member. It found that names which the zone above answers by a wildcard or a DNAME, or gains later, miss too (`failed_first_copy_takes_wildcard_names`), as does the delegation's DS at an island that holds the zone above name by name.
