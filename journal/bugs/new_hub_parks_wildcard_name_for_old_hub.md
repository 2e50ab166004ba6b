# A hub at 0.7 behind a newer hub freezes an outpost's zone

Script: `new_hub_parks_wildcard_name_for_old_hub`. Found by the independent check of the last mends of wildcards. It is the rest of `parked_wildcard_name_freezes_zone_behind_old_hub`. **Open.**

**How it shows.** An origin, a new hub, a hub at 0.7 and an outpost form a chain, and a child zone's primary is down. Once the outpost joins, its zone stands still. It gives an old address as fresh, with no alarm.

**Cause, by reading.** A new hub always tells its source that it doubts wildcards, and `HubOffer` ignores what its own subscriber says.

**Plan.** Let the hub say so only while all its subscribers do, and have `HubOffer` heed that. Nothing was tried.
