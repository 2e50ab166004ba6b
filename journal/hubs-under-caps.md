# Hubs and second copies under a daily cap

## The problem

Once hubs answered, about one simulated federation in 25 with tight caps did not converge in 30 days. The traces showed two ways in which a day's cap went on nothing.

- An island left a hub that had declined, joined it again a day later, and each time asked for all of its preloaded names anew. Under a cap that takes days, so the hub never seemed to have failed soon, and the wait never doubled.
- A source sent bulk again that was only waiting for a relay's cap. The second copy queued behind the first.

## What was built

| change | why this way |
|---|---|
| If the way to the origin has a cap, an island joins a hub only with no request open, and five days after its last change of source. | Leaving is never put off, since it may be needed for a right answer. Never joining under a cap would cost a capped fleet most, as its sites share their headquarters' answers. |
| While a cap further on binds, bulk counts as lost only if later fragments have arrived. | A lost tail then waits until the cap eases, when it could first have left anyway. |

Seeds 20300067, 20300818, 20300842 and 20301417 failed at 6dca467d, and converge in 4 to 9 days with both. A change of the product shifts a seed's story, so that proves less than `CappedLinkTest` and `HubAnswersTest` do.
80 fresh seeds with tight caps, from 34000017, then converged within five days each.
