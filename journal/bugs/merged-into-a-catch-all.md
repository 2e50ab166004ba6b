# Names that were merged into a root or arpa zone are refused while their suffix remains

Known bug `merged-into-a-catch-all`. Found while mending `second_suffix_is_denied_by_resolver`. **Open.**

**How it shows.** Earth has the suffixes `.` and `earth.`, and a root zone from a file with a name under `earth.`. That name is refused, as it is in 0.3.

**Cause.** The search for a name's zone stops at the claim of `earth.`. [Dropping that claim](own_second_suffix_hides_zone_above.md) was tried,
and let the root zone [deny the names above the island's other zones](second_suffix_is_denied_by_resolver.md).

**A fix that was undone.** From format 4 the claim was dropped if the zone above was whole at its origin, and had the suffix's own name. An island with a partial replica cannot know that, so it asked.
At first such an island denied `earth.` itself, as the origin answers a suffix from the zone above, for its DS set. So the origin was made to refuse a request if that zone lacked the name.
The independent check of the fixes to moves and secondaries then found two false denials of `earth.` above a living zone, [one lasting](root_zone_denies_suffix_at_partial_replica.md) and [one brief](first_name_under_suffix_is_refused_after_its_update.md).
A resolver caches such a denial for all names below it, which is worse than the refusal.

**Not tried.** The lookup could decide, from the snapshot that it answers from. The claim could let through only the names that the zone above has records for, as an awaited claim does. An island with a partial replica would have to ask to learn that.

**Test.** `ZoneAboveTest.aSuffixDoesNotHideTheNamesThatARootZoneHas`, which is expected to fail. `aSuffixIsNotDeniedAtAnIslandThatFetchesTheRootZonesNames` remains from the attempt.

**An independent check reports:** "added and deleted a root zone's only name under a second suffix, with whole and partial replicas, which gave a lasting NXDOMAIN at the partial one and a second of wrong answers at the origin (two finds)."
