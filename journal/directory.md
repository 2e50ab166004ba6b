# The directory across islands

## The problem

A federation file is copied by hand, and a site behind a conjunction cannot be reached by hand. New parties,
plans and keys had to travel over the links, to relays too, and no ordinary party could be allowed to speak for another.

## How statements travel

| option | why, or why not |
|---|---|
| a letter from the issuer to every island | the plan crosses a hub's link once for each island behind it, and relays have no post |
| letters between neighbouring islands, and something else for relays | two protocols for one job. Relays are most of the neighbours |
| one exchange of parcels between all neighbours, with its own receipts | chosen. Islands and relays run the same `Book` and `Gossip` |

Only the last was built. In `GossipTest`, a tree of 300 parties took 1,801 parcels in all, receipts included, to learn
of a new island and the new plan of 600 contacts: six a link. Three idle days after it took none. Half of those parcels
are an echo, as a party also offers a statement to the neighbour that it came from. Leaving out the echo was written and
withdrawn before it ran: it opens a gap in the positions by which the neighbour checks that it has missed nothing.

Neighbours send a log, in the order in which they took it, and not their present state. A party that was away
for two rotations of the authority can check neither the newest key nor the newest plan by itself. In log order,
each statement finds its issuer's keys as they then were. Old plans are dropped, as nothing is checked against them.

## Who may say what

A vote among islands would need round trips to parties that are away for weeks. Letting any island introduce
another would let it take `www.earth.` with a longer suffix. So some islands are authorities.

A party's entry and its keys are separate subjects. With one subject, an authority that changed an island's
suffixes during that island's rotation would have put the old key back. An authority's versions are times and
a party's own go up by one, so a thief with a party's key cannot state a version that the authority cannot beat.

## Rotation

Two steps, list and unlist, are not enough. Hubs keep the origin's signatures, and custodians hold sealed parcels,
from the whole time that the old key was in use. So there is a third step between them: once all parties have
confirmed, the party speaks with the new key, while both stay valid for 45 days. Confirmations go straight to the
rotating party. As statements they would each cross every link.

Reading the feeds turned up one thing that no wait cures. An origin keeps the sealed full copy of an idle zone
for ever, and a new subscriber would have rejected it for ever. Kept copies are now dropped with a retired key.

## A wrong guess

We expected one order at the authority to bring back an island that was restored from before its rotation.
In a chain of four parties, the last never agreed. The statement that vouches for the island must cross that
island's link, whose every datagram is tagged with the key in question. Taking statements from untagged datagrams
would let anyone make a party check signatures, so such a party needs a local order, and the manual says so.
