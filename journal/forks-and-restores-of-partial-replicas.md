# A partial replica whose origin, or whose own island, goes back in time

## The problem

An origin went back to an older folder while its links were down, and took two other updates, so serial 3 had two meanings. A whole replica raised
`forked-history`. A partial replica served the lost record as fresh for days, and took the other side of the fork at the next update.

Two things hid it. The origin wrote its new replies under fragment numbers that it had used before, and the stream dropped them as repeats. And when a
seal's digest finally differed, the replica took that for a lost reply and repaired itself.

A restore had the opposite fault: it threw away every fetched and preloaded name, in the blackout in which none could be fetched again.

## Noticing

| Option | Verdict |
|---|---|
| Each heartbeat carries every zone's head | An idle zone would no longer be free. |
| Treat each wrong digest as a fork | A lost reply would need an operator, and an idle zone would never find out. |
| The replica checks the zone's hash chain | It sees no transactions. |
| Each reply carries a hash of the reply before it | Chosen. Five bytes a reply with its flags, and any heartbeat shows the break. |

A break says only that the origin has forgotten something. So each seal now carries eight bytes of the zone's chain, and after a break the replica asks
whether that version is in the origin's history. An origin that lost nothing that was shown is followed with no order. One that no longer keeps
that part of its history is taken to have forked, since its lapse is known and nothing clears it. A restored island has no such evidence against its origin, and accepts that answer.

The same check mends a reply that is lost outright. A test that lost one and expected `misses-unanswered` failed, because the next heartbeat had the ticket answered.

## Keeping the names

Keeping them withheld, and showing them under `serve-stale`, was a few lines. But the origin has forgotten the island, and its first seal says that the zone holds only
the few hundred names asked for so far. Every other name would miss until its turn, and for the whole of the next blackout if the contact ended first.

| Option | Verdict |
|---|---|
| Keep old names beside new ones | They are of another serial (P1). |
| Count the answers, or wait for the last name | A name that has moved, is refused or is answered late leaves the zone waiting for ever. |
| Send the question about the history behind the last name | Chosen. Its answer comes after theirs and brings a seal, so one mechanism serves both problems, in one round trip. |

Only the chosen options were built. The price is that a new miss in such a zone waits until all the old names have come.

## A draft that a restart lost

A half-received zone is drafted in memory, and the first section after a restart rebuilt the whole draft in one command. Rebuilding on a timer was our first plan, but a node that is redoing
effects has stale caches then. Now each further section rebuilds 64 KiB, and a seal behind many sections waits while the leader proposes commands that only rebuild. They change no replicated
state, so nodes that did not restart pass over them. A follower that restarts alone just before a seal still does the rest at once, while its peers serve.

## What the simulation added

An empty replica that no zone list had ever named was never removed, so names below it missed for ever. It now goes when its origin stops telling of it.
