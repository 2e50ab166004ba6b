# A wanted name is a stored wish

**Problem.** A dozen scripts showed a preloaded or held name that missed in the next outage. The island recorded only what had come, under its zone's apex, and replies deleted those rows. Whatever was asked for again was asked for by a ticket, and a preload has none.

| option | result |
|---|---|
| Mend each path that loses a name | Not tried again: earlier mends of that kind each left narrower cases. |
| A second row for every wanted name | Not built. It doubles the rows of up to 30 million names, and data of 0.5.0 would lack them. |
| A row only while no zone holds the name | Chosen. A held name's row is its wish already, also in old data. |

**Design.** `Wishes` has a row by name alone. A preload that misses writes one, and so does a reply that drops a name which the island had not let go of. `Need` says what a name needs: its aliases' targets and their `ProofNames`. The leader's `KeeperWalk` goes over the wishes, the held names and the whole replicas, and `Keeper` asks for what they lack. A need inherits the time of its name's last use, so the walk keeps nothing alive by itself.

A wish is asked for at most eight times, and not after a refusal, until a zone above it changes. The count is written as the request is made, so a refusal that a new zone has overtaken does not stand. Names that a resolver pushes out leave no wish.

**Cost.** Two rows for each pending preload. The leader looks at 2,500 rows of each kind a second while the state changes, so behind a million held names a lack is found within seven minutes. No message changed.

**Leads.** A signed zone's apex expired though its names were preloaded again and again, and a preloaded alias was not followed to a third island. Both were real, and `WantedNamesTest` has them. A fetched name whose subscription ended while its zone was whole has the same row as one that was preloaded there, so it follows a split too.

**A wrong guess.** A name that was used after its origin had been told to forget it was first wished for too, and so requested twice. `NamesInUseTest` failed, and the stage `RETURNING` now marks such a name.

**Left.** An island that holds only an unsigned zone whole cannot know that the zone above is signed, and does not fetch that cut.
