# An alias that moved while its zone was whole misses once the zone is partial

Script: `moved_alias_misses_once_zone_is_partial`. Found by the independent check of the hubs' fixes.

**How it shows.** A held alias is pointed elsewhere while its zone is whole. The zone turns partial in a blackout, and the alias misses until the link is back. No answer is wrong. Before the fix of `hub_loses_held_names_in_blackout`, every name missed.

**Cause.** `Replicas.shrink` keeps only the names that are listed as held, and the new target was never listed.

**Fix.** From format 4, `KeptNames` follows each held CNAME or DNAME through the zone, for as many links as an origin sends along. The targets are kept and listed as held, so the origin is asked for them too.

**Test.** `KeptAliasesTest`, with a chain, a loop, a restart and a later change of the target.

**Cost.** Each held name is read twice in that command. The targets count as just used.

**A target in another zone** missed too (`moved-alias-into-another-zone`), since zones turn partial one at a time. Now, before an order turns several zones of one origin partial, the chains of their held aliases are followed through all of them, and the targets are listed as held.
That reads those held names once more. The tests are `aTargetInAnotherZoneIsKept` and `aChainThroughAnotherZoneAndBackIsKeptAndThenFollowed`.

**Still open.** The target misses until the link is back if its zone turns partial without the alias's, or has another origin. Nothing lists the aliases that lead into a zone,
and reading all of an island's held names at each such order would hold up updates. `soItIsIfThatZoneTurnsPartialByAnOrderOfItsOwn` is expected to fail.

**An independent check of the first fix reports:** "Moved 12 held aliases (to a wildcard, a DNAME, a cut, an absent name, a loop, chains of 16 and 21) and unsubscribed in a blackout, with three gateways, a restart of all, later edits, and again with a 0.3.0 origin. All equalled the origin, except that a target of 600 kB, which is over the limit of K111, missed once the link was back."

**An independent check of the fix reports:** "The script for a target in another zone passes, also with an origin of 0.3.0. Twelve aliases moved into other zones (wildcard, DNAME, cut, loop, absent name, a chain of 13) answered rightly on three gateways in a blackout, after a restart of all and after later edits, except that a target of 600 kB, over the limit of K111, missed once the link was back."
