# Names that were merged into a root or arpa zone are refused while their suffix remains

Known bug `merged-into-a-catch-all`. Found while mending `second_suffix_is_denied_by_resolver`. **Open.**

**How it shows.** Earth has the suffixes `.` and `earth.`, and a root zone from a file with a name under `earth.`. That name is refused, as it is in 0.3.

**Cause.** The search for a name's zone stops at the claim of `earth.`. [Dropping that claim](own_second_suffix_hides_zone_above.md) was tried,
and let the root zone [deny the names above the island's other zones](second_suffix_is_denied_by_resolver.md).

**Not tried.** The claim could let through only the names that the zone above has records for, as an awaited claim does. An island with a partial replica would have to ask to learn that.

**Test.** `ZoneAboveTest.aSuffixDoesNotHideTheNamesThatARootZoneHas`, which is expected to fail.
