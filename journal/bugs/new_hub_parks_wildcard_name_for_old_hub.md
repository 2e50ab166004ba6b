# A hub at 0.7 behind a newer hub freezes an outpost's zone

Script: `new_hub_parks_wildcard_name_for_old_hub`. Found by the independent check of the last mends of wildcards. It is the rest of `parked_wildcard_name_freezes_zone_behind_old_hub`.

**How it shows.** An origin, a new hub, a hub at 0.7 and an outpost form a chain, and a child zone's primary is down. Once the outpost joins, its zone stands still. It gives an old address as fresh, with no alarm.

**Cause.** A new hub always tells its source that it doubts wildcards, and `HubOffer` ignores what its own subscriber says.

**Fix.** A hub says so only while all that ask it do, and parks such a name only for one that says so. A request that is parked already is looked at again when the word changes.

A first form made the hub send the older island round to the origin, which would have cost it the hub's answers in an outage. The test showed that.

**Cost.** While a hub at 0.7 asks it, a hub's first reply for such a name can overtake the list of caveats, as at 0.7.

**Test.** `CaveatsTest.norDoesAHubParkItForSuchAnIsland`.
