# A guard against skipped serials

**The problem.** A subscriber that was in doubt dropped its replica, and one with no replica took any copy. So a skip was the default, each fault in a move ended in one, and no alarm told of it.

**The rule.** An island remembers the last version that it applied of each zone that it subscribes to. It takes a later copy with other records only if an order has made the gap.

| order | how the subscriber knows |
|---|---|
| `refill`, `adopt`, `unsubscribe` or a restore, here | it waives or forgets the mark |
| `dismiss` | a message, to that island and those that the plan puts behind it |
| `hide`, `zone add`, `rewind` or a restore, under the same deed | the zone has a new listing |
| the same, in a move | the origin's copy names the last such listing, the *break*, which papers hand on |

Any other copy is refused under `zone-stopped`, until `refill`. An order that the replica has [caught up with](bugs/old-waiver.md) counts no more. A hub is gone round first. A copy is taken under `serials-skipped` if the break is unknown or an island that had the zone was removed. It is unknown at an origin of 0.7, after a giver of 0.7, and while papers are missing. So it is taken where an order may have gone unheard: behind a hub at 0.7, after a new listing that came at 0.7, and after a move to an island that has dismissed the subscriber.

| option | verdict |
|---|---|
| Only the alarm, with no breaks. | It would be raised after every move of a zone that was hidden, and so be ignored. |
| Breaks in every zone list. | Every hub would store and pass on a field for each zone, and a hub at 0.7 would lose it. Only gaps across a move need one. |
| Ask the origin about each gap. | An origin at 0.7 would never answer. |
| Use the strand as the permit. | It is inferred from digests, and wrong strands caused earlier skips. |
| **Breaks at the end of the origin's copies.** | Chosen. It costs one byte a message, and about 15 for each zone that has moved. |
| A mark for every replica. | A million rows for nothing: the replica is its own mark until it leaves its listing or its deed. |

**What it costs.** A subscriber that has gone back past the history, or whose tail is lost, now needs `refill`. An outpost that meets an ordered gap across a move fetches that copy again from the origin.

**What it does not do.** It brings no steps, and cannot see serials that an origin has merged from its primary. A hub guards only the zones that it subscribes to itself.
