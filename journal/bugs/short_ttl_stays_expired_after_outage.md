# A name with a short TTL stays expired after an outage

Script: `short_ttl_stays_expired_after_outage`. Found by the independent check of the resolver's fixes. Version 0.3.0 has it too.

**How it shows.** Behind Unbound with `serve-expired`, a name whose TTL is below `--min-ttl` keeps its old address after its servers are back. It goes stale at the bound.

**Cause.** Retries back off to the least TTL. Each makes Unbound refresh the name, which has expired again by the next.

**Fix.** While any part of a name comes expired, its pauses start over at a second each time that they reach the least TTL (`Fetcher.retryExpired`).
One more look after a second would miss a refresh that takes longer than that.

**Test.** `OutsideTest.aShortTtlRecoversBehindAResolverThatRefreshesAfterItAnswers`, with a quick refresh, a slow one, and one expired type among sound ones.

**Cost.** With the default of 300 s, such a name is looked up ten times in 811 s, where it was under three. A TTL that is shorter than the time which its refresh takes can still fall between two looks.

**An independent check of the fix reports:** "Behind real Unbound with all default types, TTLs of 0 to 20 s, an alias and a new name all recovered within 11 s of a 25 s outage. The fix lets one dead name raise resolver-failing again after the first back-off (a find), and a deleted name ended as NODATA because Unbound kept an expired NODATA for its SOA type."
