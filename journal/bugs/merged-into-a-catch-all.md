# Names that were merged into a root or arpa zone were refused while their suffix remained

`merged-into-a-catch-all`. Found while mending `second_suffix_is_denied_by_resolver`.

**How it showed.** Earth had the suffixes `.` and `earth.`, and a root zone from a file with a name under `earth.`. That name was refused, as it is in 0.3.

**Cause.** The search for a name's zone stopped at the claim of `earth.`. [Dropping that claim](own_second_suffix_hides_zone_above.md) had let the root zone [deny the names above the island's other zones](second_suffix_is_denied_by_resolver.md).

**Fix.** From format 4 the claim is dropped if the zone above is whole at its origin, and has the suffix's own name. An island with a partial replica cannot know that, so it asks.

**A first attempt** had such an island deny `earth.` itself, as the origin answers a suffix from the zone above, for its DS set. The origin now refuses if that zone lacks the name.

**Tests.** In `ZoneAboveTest`, `aSuffixDoesNotHideTheNamesThatARootZoneHas` was refused without the fix, and `norIsItDeniedAtAnIslandThatFetchesTheRootZonesNames` got NXDOMAIN with the first attempt.

**Cost.** The claim follows a change of the zone above within about a second. If the zone above lacks the suffix, an island with a partial replica gives a ticket that is refused, where it refused at once.
