# A parked wildcard's name froze a zone behind a hub at 0.7

The independent check of answers found it, and `parked_wildcard_name_freezes_zone_behind_old_hub` showed it. An outpost joined a hub at 0.7 while it held a wildcard's name of an awaited zone. It then gave an old address as fresh, and its misses went unanswered.

**Cause.** The origin had begun to [park such a name](wildcard_answers_for_awaited_followed_zone.md). A hub at 0.7 [holds a comparison back](one_awaited_name_freezes_zone_behind_hub.md) until every name has come.

**Fix.** A message of requests ends with a byte which says that a caveat stops wildcards at the asker. The origin parks a wildcard's name only for such an island. Others get the verdict with its note, which a newer outpost behind them heeds.

Parking for nobody was rejected: a first reply can overtake the list of caveats.

**Cost.** One byte in each message of requests. An island at 0.7 gives the wildcard's address for an awaited zone, as it does with an origin at 0.7. A newer hub [went on parking them](new_hub_parks_wildcard_name_for_old_hub.md) at first. There were no failed attempts.

**Test.** `CaveatsTest.aWildcardsNameIsParkedOnlyForAnIslandThatSaysItHeedsTheCaveat`.
