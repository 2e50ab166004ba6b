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

Release 0.7 (4e555b16f) and 0.8 ran in turn, on four cores of a busy machine. `bench/bulk --scale 0.15` ran once each.

| seconds; CPU | 0.7 | 0.8 |
|---|---|---|
| adding a signed zone | 2.3; 4.2 | 2.5; 3.7 |
| its first copy | 5.0; 11.3 | 3.8; 9.2 |
| an AXFR in | 2.3; 4.3 | 2.3; 4.4 |
| a re-signing | 2.4; 4.3 | 2.2; 4.5 |
| a restore | 6.7 | 6.4 |
| one set grows | 11.1; 13.0 | 9.2; 11.2 |
| a preload | 31.9; 46.9 | 34.3; 52.9 |
| dropping all names | 8.1; 15.9 | 9.5; 19.1 |

The writes agree within 8%. The last two rows may be slower, but one run on that machine cannot show it.

`bench/update-load` at 8,000 a second, which is more than a cold core can take, gave these updates on time each second. The runs with a star had a profiler.

| ran first | 0.7 | 0.8 |
|---|---|---|
| 0.7, in ten pairs | 5,516, 6,181, 6,269, 3,973*, 5,223, 4,300, 5,066, 4,150, 5,039, 1,516 | 2,932, 5,812, 4,606, 2,546*, 3,163, 1,839, 4,429, 2,401, 4,051, 118 |
| 0.8, in four pairs | 1,986*, 4,240, 1,249, 2,963 | 4,453*, 65, 3,280, 4,700 |

So 0.8 was behind in eleven pairs of fourteen, but the build that ran first won thirteen. The order is mixed up with the build. At 2,000 a second they were equal. At 3,000, two profiled runs of each took 32.6 and 30.9 s of CPU, and no method stood out.
The wrong guess was the flag `C1MaxInlineSize`: with its default, 0.8 gave 3,972, 2,557 and 2,292. The question is open, and needs an idle machine.

`bench/interfaces` had one core for each node. A million lookups by TCP went at 148,000 and 62,000 a second in one pair. In another, their threads took 3.9 and 3.6 s of CPU, so the first was probably noise. Its other tests gave no figures.
