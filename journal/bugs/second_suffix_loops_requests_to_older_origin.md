# Requests under a second suffix looped to an origin of 0.3

Script: `second_suffix_loops_requests_to_older_origin`. Found by the independent check of the fixes to denials, which caused it.

**How it showed.** A DS lookup of `lib.earth.` waited for the root zone's verdict, which the older origin never sent, and asked at every round trip.

**Cause.** `Successions.isInner` goes by this island's format alone.

**Fix.** [Claims under a catch-all stay](second_suffix_is_denied_by_resolver.md). That left the same loop under two nested ordinary suffixes.
So an inner claim also stays while its island is known to be below format 4, and the leader orders a review when that changes.
An island whose format is unknown counts as new. Otherwise one that is only heard through a hub would have its merged names refused for good.

**Test.** `ZoneAboveTest.theSecondSuffixOfAnOlderOriginStillBarsItsZoneAbove`. Without the fix its ticket is never answered.

**Cost.** Names that an older origin merged into the zone above are refused, as they are at that origin.
