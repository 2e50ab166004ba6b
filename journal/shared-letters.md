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

## What is left

Without a burst the ratio is still 2. Of 6.5 MB on both links, before changes were hurried, the feed's letters were 0.8 MB, receipts and
acknowledgements 0.4, reports 1.2, and repair 4.1: each parcel in a lull gets a spare repair or more, as long as the longest parcel in flight.
Each outpost's sheet of a heartbeat, and the reports on its receipts, cannot be shared. Fewer spares on short hops would help, but each loss there
would then wait seconds for selective repair. The link carries 0.03% of what it could, so the spares stayed.

A clock that steps forward past the receipts' arrival still has the source send everything again. That is not fixed.
