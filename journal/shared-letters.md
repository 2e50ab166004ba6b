# One letter for several islands

## The problem

A hub sealed a copy of each letter for each outpost, and a relay cannot copy what it cannot read. With 28 outposts, a burst of 1.5 million
names put 194 MB on the busiest link from the hub to an orbiter, against 13 MB with one subscriber. All figures here are of that link, from
`bench/federation/simulate islands=30`.

## Options

Only the last was built. The others were dropped on these estimates.

| design | why not |
|---|---|
| let relays read | gives up a promise |
| a wrapped key or a tag for each addressee in every parcel | 10 to 50 bytes each, of 1,360: at least a fifth more for 28 |
| a key that a hub's outposts share, and a signature on each parcel | 5% more bytes, and 13,000 Ed25519 checks on the state loop for one backlog. Without the signature, one outpost could forge for another. |
| a sealed cover for each addressee, with the hash of the whole body | parcels would be stored and acknowledged before they are proven, and one forgery would spoil a letter |
| the same with a chain of hashes (`fac4295`) | chosen: 16 bytes a parcel, and each is proven by itself |

The chain's price is that a lost enclosure holds up the rest of its letter, which could not have been delivered anyway.

A multicast stream with its own numbers and receipts would save the covers too, but needs its own repair, epochs and membership. Here the
enclosures become ordinary pieces of each island's stream, so whatever goes wrong falls back on what was already tested. The hub's outbox
still has a copy for each island.

## Where a crate waits

A queue for each set of addressees could be routed as it waits, like any other, but the sets are countless and a queue is never deleted.
Routing a crate by its first addressee strands the others if that one is dead. So a crate waits for a custodian, and is sorted again when that
is no longer the way. Gateways must sort alike, so the silent neighbours had to go into the log.

Letters are shared only if they are equal, and a subscriber that once falls a letter behind stays behind for the whole backlog. Hence the rounds:
those behind one neighbour get a letter together or not at all, and zone lists go before anyone's segments.

## What it took

| MB on the link | a copy each (`b3695c5`) | shared (`8248b45`) | and later resends (`78c796d`) | one subscriber |
|---|---|---|---|---|
| no burst | 5.0 | 3.8 | 3.8 | 1.9 |
| 300,000 names | 41.7 | 6.6 | 6.5 | 4.5 |
| 1,500,000 names | 193.6 | 21.2 | 16.2 | 13.3 |
| 300,000 names, the other orbiter dead | 113.7 | 57.7 | 12.6 | 7.1 |

The first guess for the 21 MB was that outposts had fallen out of step. Counting parcels by addressee and minute showed bursts of a few hundred, for one
outpost after another: resends. Both excesses were old faults of the source's timer, which a copy for each had hidden.

- It waited a round trip by the plan, through the dead orbiter. It now goes round silent neighbours (`42db75b`).
- A gap in a receipt counted as certain loss at once, though the last hop was about to repair it (`78c796d`).

## Quiet links

Without a burst the ratio was still 2. Reading each datagram's kind showed that parcels were a sixth of the bytes. A spare repair is as long as the longest
parcel in flight, and each parcel got three or more before its report could be back. Each also got four reports or more.

| MB from the hub to both orbiters | before | one subscriber | now (`4ba7b75`) | one subscriber |
|---|---|---|---|---|
| the feed's letters | 0.79 | 0.06 | 0.62 | 0.06 |
| receipts, acknowledgements, notices | 0.42 | 0.38 | 0.42 | 0.38 |
| reports | 1.22 | 0.89 | 0.21 | 0.19 |
| repair | 4.62 | 2.27 | 0.33 | 0.08 |

The steps were tried on a working copy, in this order.

| step | busiest link, MB | one subscriber |
|---|---|---|
| as it was | 3.85 | 1.88 |
| on a short hop, one spare and the rest once the report is late; requests and notices as before | 2.65 | 1.34 |
| those too, and one report | 1.05 | 0.42 |
| idle heartbeats to many subscribers take turns | 0.87 | 0.42 |
| no spare at all until the report is late: **not kept**, as a short path took 18 times its bound | 0.77 | 0.37 |
| no proportional repair while few are unconfirmed | 1.18 | 0.38 |
| and late spares in growing rounds | 0.80 | 0.37 |

The sixth was worse than the fourth, probably because one late report let a notice's 192 spares go at once; the rounds removed it. Enclosing bodies from 100 bytes, not 200, changed nothing.

The link carries a fifth of what it did, but **the ratio rose**, from 2.04 to 2.17: the waste was in both runs. The price is that a loss which one spare does not repair
waits 0.1 to 0.2 s longer.

## Sheets for each outpost

The guess was that only a multicast stream could lower the ratio further. Listing one outpost's sheets by time showed 37 an hour, where the rules allow about 20.
Every acknowledgement marked the zone as due for all subscribers, which let all their waiting heartbeats go. The test of the turns had no changes in it, so no acknowledgements.

| step (together `25007ad`) | busiest link, kB | one subscriber | ratio | orbiter to outpost, kB |
|---|---|---|---|---|
| as it was | 796 | 366 | 2.17 | 99 |
| a zone is due only to those who lack it | 657 | | | 61 |
| a heartbeat with a new sequence also waits for one that would arrive as soon; a spare ends at the last unconfirmed parcel | 620 | 361 | 1.72 | 68 |
| no early spare for crates whose news is minutes old | 559 | | | 68 |
| late spares aim at each gap in turn | 559 | 361 | 1.55 | 63 |

Of the 198 kB still in excess, 150 are sheets and the second orbiter's copy of the enclosures, and 31 are receipts and reports for the outposts' acknowledgements.
The target allows 108. These were not built:

| design | estimate | why not |
|---|---|---|
| no heartbeat ahead of a segment | 1.42 | A shared letter's command needs all its subscribers at one version of the list. Changing that would split an island of mixed versions. Heartbeats that leave the version alone lose its guard against a deposed leader's late proposal. |
| write to an outpost only as its pass begins | over 2 | its segments would be shared with nobody |
| rarer heartbeats | | older zones |
| a multicast stream | about 1.2 | a new format, which both ends and every relay would have to agree on |

Receipts and reports for the outposts' own heartbeats are two thirds of the one-subscriber run, and a lone subscriber's letters keep their early spare. Saving either would raise the ratio.

In a large burst the way back was at 1.40, as each outpost acknowledged every 5 s. At 30 s (`07c2197`) it is 1.27.

## The end of a pass

At 300 islands, 109 arrivals of a burst were late, by up to 42 minutes. The burst takes 31 s of an outpost's link, and some passes end within that. `seed=18 hours=2` and
`seed=33 hours=2` show the same at 30 islands. The link was full to the pass's end, so most of the miss lies in the bound, which gives each transaction the link to itself. A second bound queues them.
It counts 8 bytes an edit where about 6.5 are sent, so the links sometimes beat it, and both are reported.

The trace also showed a fault. The orbiter would not send what was left back to the hub, so it went through another outpost, and came 114 s after the next pass began. It now goes back (`414a1ec`).

| 300 islands, with the burst | before (`6ec89ac`) | now (`c2ff616`) |
|---|---|---|
| the most that an arrival from Earth was late, s | 2,519 | 2,407 |
| an outpost to its orbiter, kB | 218 | 54 |
| an orbiter to its hub, kB | 922 | 1,124 |
| arrivals over 1.2 | 109 | **143** |

The count got worse, and the cause was not isolated. Seed 18 gave 46 before, 33 with the way back, 53 at `c2ff616` and 42 at `1601957`, so it moves by a segment or two
with small changes of timing. Gathering changes into four letters a second (`4961299`) may add to it, as speed 10 makes that 2.5 s.
A parcel that is lost in a pass's last moment still waits for its source, about 114 s into the next pass.

## A clock that steps forward

A step past the acknowledgements' arrival had the hop, or the source, send everything again. A node cannot tell whether its clock was wrong before or is wrong now.
Timing waits by the monotonic clock alone would ignore a lab's skips, which are real. So a step is left out of each wait, up to four times, and a few parcels go at once all the same, in case
a lost heartbeat holds up its channel. In `ClockStepTest`, under 100 of 1,000 pieces go again after a step of three hours.
