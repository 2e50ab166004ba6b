# Ordinary orders at four times the size, and what the mends cost

## Orders

An origin had 15,000 small zones, and then 60,000. One island subscribed to all, and another fetched names. These are milliseconds of the origin's state loop for each order, on shared cores.

| order | 15,000 | 60,000 | |
|---|---|---|---|
| an update | 23 | 25 | flat |
| a miss | 25 | 19 | flat |
| `zone add`; `zone set`; `zone remove` | 43; 19; 20 | 36; 17; 21 | flat |
| `subscribe`; `unsubscribe`, at the island that orders it | 134; 222 | 243; 541 | it looks at the whole list |
| `secondary add` | 34 | 61 | it looks at every zone |
| `status`; the metrics | 61; 50 | 213; 193 | they list every zone |
| `hide`; `publish` | 150; 130 | 421; 341 | they look at every zone |
| `refill` of one zone | 653 | 2,656 | it opens a new session |

None grows faster than the island. Only `refill` is dear, and mending it needs a new message. The same new session was opened for each zone of [a move](moves-of-many-zones.md), and that is mended.
Among 9,900 parties, `party remove`, `site add`, `keys rotate` and a local catch-up each held up updates for 1 to 1.5 s.

Two costs that did not depend on the work were also removed. A leader read the rooms of its gateways from the store at each turn, which took 1% of a core. An origin read a mark from the store for each answer, which took 5% of its state loop at 2,000 sites.

## The mends since 0.7

@@BENCH@@
