# A moved zone costs nothing for the other zones

## The problem

A move may have 50,000 zones, and each is added by an order of its own. Each order took time and writes by the number of zones still moving. This is where the time went, for one zone of 4,000:

| gateway | CPU | written | most of it |
|---|---|---|---|
| the old island | 200 to 240 ms | 2.0 MB | saving the row of tails 26%, looking at every tail 20%, looking at its whole list 14% |
| the new island | 140 to 150 ms | 0.6 MB | all claims 15%, saving its rows 8%, all first copies 5% |
| a subscriber | 150 to 170 ms | 1.1 MB | every parked replica 31%, placing every zone again 13%, saving the row 11% |

The limit is what one zone costs when few are moving: 31 kB of writes at the three together.

## The decision

1. **A row for each zone** (`ZoneRows`). The fields of 0.7 are read, and emptied into those rows. Effects likewise carry only the claims, caveats and confirmations that changed.
2. **An entry looks only at what it has stirred** (`Stirred`). Every change of a zone's row, listing or replica stirs its name. Deeds, patterns and the like stir the root. Up to 16 zones are always looked at, so a small move runs as before.
3. **An awaited zone's claim is set by itself,** if it lies within a plain claim of the same island. A replica that changes origin is placed by itself too.
4. **Over 16 first copies travel in part.** A list then tells only those of the zones that it adds. That loses nothing: they never travelled unless some zone was added or removed, so no reader can count on later news of them. An island of 0.7 is sent them all.
5. **A ceded zone that gives way to a mark ends no session.**
6. **A subscriber that returns looks only at the replicas that have changed.** Each entry had looked at every draining replica, and at every caveat that awaits a copy.

| for each zone, at the three gateways | CPU | written | on the links |
|---|---|---|---|
| 4,000 zones, before | 490 to 570 ms | 3.3 to 3.9 MB | 3 to 4 kB |
| with 1 to 3 | 135 ms | 40 kB | 3 kB, and 6 kB after 300 zones |
| 50,000 zones, with 1 to 4 | 100 ms | 50 to 130 kB, with checkpoints | 1.4 kB |
| 3,000 zones, the old island as the hub, with 1 to 4 | 145 ms | 370 kB after 1,000 zones | 40 kB |
| the same, with 5 | 70 to 85 ms | 25 to 70 kB | 1.3 kB |

On real processes, only the first 600 to 1,000 zones of the 50,000 were added. Whole moves ran in one process on simulated links, with a subscriber that was away and lacked a change of every zone.
Its return took 88 s of CPU for 5,000 zones without rule 6, and 4.2 s with it. For 20,000 it took 14 s.

The cores were shared and the code was cold, so only the orders of size count. What remains is the order itself: HTTP, syncs and signatures.

## How the stirring was checked

A cause that stirs nothing only delays a zone, until the root is stirred within the hour. It cannot make gateways differ, since a reload stirs nothing.
To find such causes, a build looked at every zone, and reported each change that it made to one that was not stirred. It also compared each claim of rule 3 with a full review, and always sent first copies in part.
In 40 seeds and 400 tests of moves it found one cause, `adopt`, which now stirs the root.

## What lost

| option | why |
|---|---|
| Compare the maps with the last saved ones at each flush | It saves the writes, but still walks every zone. |
| Skip the caveats that await copies by a quick test of each | A return of 5,000 zones still spent half of its time there. |
| Stir the root once a minute | A look at 50,000 tails took 1.3 s. |
| Keep what the looks stir for the next entry | `MoveTest` rightly wants an empty entry to change nothing. The looks are now repeated in the same entry. |
| Have the leader pause before it reopens a session with a long list | It was not built. If each list ended the session, other zones would get no change for the whole move. |
| Version each first copy, and send true differences | A session that begins from another upstream's list would never heal. |

## What stands in the way

- The deed outdates all its zones in one log entry, so that no two islands take updates for one. That is linear, and flat in the profile: about 0.2 ms for each zone. With 50,000 zones, updates waited 12 s at the old island, 5.5 s at the new and 3.6 s at a subscriber. The `party add` can then end with 503, though it is saved.
- A list that adds or removes a zone still tells all of its origin's tails.
- A session is opened with every zone's position. So `refill` of one zone among 60,000 costs its origin 2.7 s and 20 MB, and a zone that is added with `--force` costs as much at an old island that subscribes.
