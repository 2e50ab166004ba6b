# Names that were merged into a root or arpa zone are refused while their suffix remains

Known bug `merged-into-a-catch-all`. Found while mending `second_suffix_is_denied_by_resolver`. **Open at an island that holds the zone name by name.**

**How it shows.** Earth has the suffixes `.` and `earth.`, and a root zone from a file with a name under `earth.`. That name is refused, as it is in 0.3.

**Cause.** The search for a name's zone stops at the claim of `earth.`. [Dropping that claim](own_second_suffix_hides_zone_above.md) was tried,
and let the root zone [deny the names above the island's other zones](second_suffix_is_denied_by_resolver.md).

**A fix that was undone.** From format 4 the claim was dropped if the zone above was whole at its origin, and had the suffix's own name. An island with a partial replica cannot know that, so it asked.
At first such an island denied `earth.` itself, as the origin answers a suffix from the zone above, for its DS set. So the origin was made to refuse a request if that zone lacked the name.
The independent check of the fixes to moves and secondaries then found two false denials of `earth.` above a living zone, [one lasting](root_zone_denies_suffix_at_partial_replica.md) and [one brief](first_name_under_suffix_is_refused_after_its_update.md).
A resolver caches such a denial for all names below it, which is worse than the refusal.

**Fix.** The claim stays. From format 4, a lookup that finds no zone asks `MergedNames`, which gives the same island's zone above if that is whole here and has records at the very name.
It decides from the snapshot that it answers from, so an update shows at once. It turns only a refusal into an answer, and never into NXDOMAIN or a miss. Requests and replies are unchanged.

**Test.** `ZoneAboveTest.aSuffixDoesNotHideTheNamesThatARootZoneHas`, at the origin and at a whole replica, and `aMergedNameComesAndGoesWithItsUpdateAndIsNeverDenied`.

**Cost.** A name that is refused under a suffix takes a few more steps. Wildcards and delegations of the zone above do not reach under the suffix.

**What is open.** An island with a partial replica still refuses these names. It would have to ask for every name under the suffix that is in no zone, and the origin would have to tell a name's end as a refusal, which is where the first fix failed.
`ZoneAboveTest.aSuffixDoesNotHideThemAtAnIslandThatFetchesTheRootZonesNames` is expected to fail.

**A second attempt, for partial replicas, was taken out.** The claim stayed. A name under the suffix with no verdict missed, the origin answered it from the zone above, and the replica showed only a verdict with records, so nothing could be denied.
The merged name was then fetched, and an absent one was refused after its round trip. But a replica cannot know whether any name was merged, so it broke islands that have none.
An alias in a whole zone whose target is under the suffix and in no zone had been answered at once, and now missed, so it would be lost for a blackout.
With an origin in format 3 a refusal became a miss, which failed `ZoneAboveTest.theSecondSuffixOfAnOlderOriginStillBarsItsZoneAbove`. A sound fix needs the origin to state which suffixes have merged names. Subscribing to the zone avoids the bug.

**An independent check reports of the first fix:** "added and deleted a root zone's only name under a second suffix, with whole and partial replicas, which gave a lasting NXDOMAIN at the partial one and a second of wrong answers at the origin (two finds)."

**An independent check of the fix reports:** "Asked 19 questions by DNS and HTTP at the origin and at a whole and a partial replica, read three gateways after each of 60 updates, and hid, published, removed and unsubscribed zones. Nothing was falsely denied; the partial replica still refuses the names, and gives an alias to one without its address."
