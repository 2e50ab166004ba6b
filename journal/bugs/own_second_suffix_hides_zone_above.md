# Names under an island's second suffix were refused once their zone was merged

Script: `own_second_suffix_hides_zone_above`. Found by the check of links, feeds and misses.

**How it showed.** Earth had the suffixes `earth.` and `library.earth.`, and merged the second zone into the first. Every island then refused those names.

**Cause.** The search for a name's zone stopped at any suffix, also at one of the island that has the zone above.

**Fix.** From format 4, a suffix directly within another of the same island is left out of the lookup's claims, once that island's zones are known (`Successions.isInner`).
Changing the search itself would have changed what commands find in format 3, in each of its callers.

**Test.** `ZoneAboveTest.anIslandsSecondSuffixDoesNotHideItsZoneAbove`, with a whole and a partial replica. Without the fix it gets REFUSED.

**Cost.** If the zone above is a resolver's, a name under the second suffix that is in no zone now goes to that resolver, as the documented rule says. It used to be refused. Under the root that [was a bug](second_suffix_is_denied_by_resolver.md).

## What the independent checks tried

The independent check gave an island the suffixes `earth.` and `.`, with zones below the first and none at it. It found that `earth.` got the outside world's NXDOMAIN (`second_suffix_is_denied_by_resolver`), and that a new island asked an origin of 0.3 for a DS set again at every round trip (`second_suffix_loops_requests_to_older_origin`).
