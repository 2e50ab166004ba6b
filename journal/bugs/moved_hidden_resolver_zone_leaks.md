# A hidden zone from a resolver leaks at its new island until the old one is heard

Script: `moved_hidden_resolver_zone_leaks`. Found by the independent check of the fixes to moves and secondaries.

**How it shows.** Earth hides a zone that it takes from a resolver, and is cut off. The suffix goes to Luna, which gives `resolver add`. Mars reads the zone's records at once.

**Cause.** Such a zone has no export to carry the mark, and [the wait for the old island](hidden-moved-unheard.md) holds back only whole zones (`Vetting.replaced`, `Subscriptions.isHeldBack`).

**Fix.** A resolver's zone is held back like any other, and the requests that waited are answered when the wait ends. The old island's list does not excuse it, since a resolver also sees the hidden zones below a public one.
For the same reason a resolver's zone above the suffix tells no name under it until then.

**Test.** `MovedResolverTest`.

**Cost.** A public zone from a resolver misses at other islands after a move, until the old island is heard or `publish` is given. The wait of a zone above raises no alarm, and ends only with the answer or the old island's removal.

**The same mistake after a restore.** [That wait](restore_publishes_hidden_zone.md) also covered only whole zones, so a resolver's names left before the island knew what it had hidden. It now covers both, as `aRestoreHoldsItBackUntilNoEarlierFollowerIsAwaited` demands.
The cost is that a restored way out answers other islands only once an earlier follower is heard.

**An independent check of the fix reports:** "Its script passes. Hidden and public resolver zones were held and then hidden or released rightly with three gateways and kills, a restore during the wait and 0.3 readers, and a restored resolver island kept a later `hide`."
