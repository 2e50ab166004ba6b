# A zone that moves, and a zone that stops

## The problem

Two faults of 9793e0a looked unrelated. After a suffix had moved to Luna, Earth went on taking updates of the zone and sending them. Tharsis had dropped the zone, rejected each segment that
named it, and so stood still in Earth's other zones too. And a transaction that failed three times had its segment's zones refilled, which skipped serials with no order.

Both have one cause. A segment is encoded in columns across its zones, against the records that the receiver holds, and is sealed as a whole. A receiver that cannot take one zone cannot take the
segment, and the protocol had no way to say "all but this one": patterns only add.

A third fault was separate. An island passed over another's listing while it had an own zone at that apex, and never looked at the listing again.

## Leaving one zone out

| option | |
|---|---|
| skip the zone's run at the receiver | Not possible: the seal needs the head that the run leads to, and only applying it gives that. |
| one zone a segment | Gives up the encoding across zones for everyone, for the sake of a rare fault. |
| send a position past the head | A hub then sends nothing, with no change at all. But an origin takes it for a fork, and raises `rolled-back`, which asks for a restore. |
| a mode in each position of the opening: apart, or paused | Chosen. 9793e0a reads the byte, and takes the new values for "follow". |
| patterns that name the other zones one by one | Chosen only for an origin at 9793e0a. A hub would drop the zones that it holds for us, and the origin keeps no history for the zone that is left out. |

A seal that does not fit blames no single zone. Bisecting would cost a round trip for each halving of up to 640 zones. Asking for the suspects in segments of their own finds the zone in one.

We first meant to retry a stopped zone by a timer. Each retry ends the session twice, and each end drops a round trip of the other zones' messages and any copy that is half sent. So a retry is an order, `refill --retry`.

## What the old origin does

| option | |
|---|---|
| refuse the new suffix while the zone is there | The authority may be another island, and cannot know. |
| drop the zone when the new origin lists it | Loses the updates made since the export, with no order. |
| take it out of the zone list, as for a hidden zone | An island that has not yet heard of the suffix would answer NXDOMAIN from the zone above. |
| keep it, refuse updates, raise an alarm | Chosen. The frozen zone is also the right thing to export. |

`MoveTest` runs all 360 orders of six steps (four groups of islands hear of the suffix, Luna adds, Earth removes) over two trees, in one of which Earth is the hub for Luna's feed.
The class takes 17 to 26 s. With a real origin at 9793e0a that kept updating the moved zone, a new subscriber's other zone was at most 0.32 s behind on a link of 0.2 s.

## The loss of a hub

This was the other place where serials were skipped with no order. An origin released a zone's history down to the hub's own position at every opening, though an island behind the hub might be far behind.
A rebuilt hub then had nothing, and the origin sent a copy.

The subscriber could refuse a copy that it did not ask for, but it cannot tell this from a dismissal, after which the released docs promise that it fills unaided. So the upstream keeps the history instead. It carries
what it knew of the islands behind a hub across the hub's openings, and gives each of them a stand-in subscriber when the hub's streams restart.

The first version failed 13 of `ChaosTest`'s 20 seeds: a hub whose subscribers had all left sent no acknowledgement, so the carried positions pinned the history until the zone next changed. Every opening but the first is now followed by an acknowledgement.

Two cases were left. A hub named only the islands that had confirmed something, so one that took its first copy and then fell silent was unknown upstream. It is now reported with a mark after its name, since under its plain name `trace` would say that it held the copy.
And when the removed hub was itself behind a hub, nobody stood in. The inner hub cannot, as the island may never come to it again, and nothing would end the wait. So the origin does, when it replaces a report that names a removed island.
Doing it when the federation changes would have been simpler, but that step runs again after a restart, and would then bring back a stand-in on one node only.

## Moving back

A random run of moves on real processes met NXDOMAIN from the parent zone between two orders: one that took a suffix from an island, and one that gave it to another. One order with both entries was refused if the taker came first in the file.
Entries that give up a suffix now go first, and [the gap itself was closed later](bugs/zone_above_denies_moving_zone.md). The same runs showed that the documented steps published a hidden zone, because hiding belongs to the island. The new origin cannot know, so the old one's alarm says it.
