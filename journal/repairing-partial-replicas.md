# A partial replica that is wrong, and one that never moves

## Gaps

A reply with one record that dnsjava could not parse (`TLSA 3 1 1 ""`) was discarded whole. The origin had noted its verdicts as sent, so
later seals carried an old address to the current serial for good, and another name's ticket was never answered. Replies now check only the names
that lookups follow or compress. That removes one cause of gaps. For the others, the replica needed a way to know.

| Option | Verdict |
|---|---|
| The replica sends a hash of each held name now and then | Link bytes for every name, on every round; wrong until the round comes. |
| Digests of ranges of names | The two sides keep their names in different orders. |
| One running sum, started by a walk over the existing rows on both sides | Two more cursors, needed once. |
| One running sum, started from zero by sending the zone afresh | Chosen. Eight bytes a seal, and the upgrade is the same act as a repair. |

The price is one resend of every held name after an upgrade. On real processes, a replica made wrong under 0.1.0 was right, with its two lost tickets
answered, within 22 s of its island's upgrade, whether the origin was upgraded before it or not at all. An origin of 0.1.0 is simply asked for everything again.
That first version asked at the upgrade itself, and so repeated requests that were still on their way (P7). It now waits until replies have flowed for a round trip and a minute, which adds up to two minutes to that figure.

Two wrong guesses, both found by existing tests. A replica that the feeds had just emptied failed its digest, which cost its tickets a second round trip;
an empty replica has nothing that could be wrong, so it now takes the seal. And sending afresh lost names that a restored origin had forgotten;
those are now asked for again.

## A zone that outruns the link

A zone was sealed only when none of its names was marked. One wildcard that changed every 2 s above 50,000 held names kept it marked for ever.

| Option | Verdict |
|---|---|
| Hold the wildcard once, and point to it | The cheapest on the link, but it needs a second probe in every such lookup, and both islands upgraded. It does nothing for a wildcard that comes and goes, or for many ordinary edits. |
| Drop the names below the wildcard | Held names would become misses. |
| Keep each changed owner's old records in the store, and compute verdicts over them | A second copy of the zone logic, and writes in every commit. |
| Pin the immutable zone in memory, and have the leader put its verdicts in the commands | Chosen. Nodes need not agree on the pin, a new leader starts again, and the link format is unchanged. |

Only the last was built. In that case the ticket now takes 14 to 23 s on a 1 s link, and the replica is 12 to 16 s old.

We had thought that was all. With a whole zone beside it (10,000 names, 400 kbit/s), that zone stayed at its first serial for the whole 50 s: replies go
before deltas. The same run showed seals 32 s apart, because replies took all the room before the leader looked for starved zones. With changes held to a quarter
of the link's room, and to half of its time while deltas wait, the whole zone stayed within 4 serials and seals came every 12 to 14 s.

The history checker then showed another partial zone ageing by up to 35 s: its marks lay behind the busy zone's in one queue. A zone's marks past its first 300 now go in a second.

## The seal's own work

Staged sections were applied in the seal's entry. They now go into an open revision of the table as they arrive, which is in memory only and can be made again from the
stored sections; the store's rows follow in slices after the seal.

With one wildcard edit above 300,000 held names, the slowest of a stream of local updates took 66, 165 and 90 ms, against 524, 463 and 583 ms in 0.1.0. The edit showed after 9 to 11 s in both.
The two ran side by side on a busy machine, one gateway each.
