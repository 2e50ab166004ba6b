# Figures of 0.8

These are the runs behind [the manual's figures](../docs/performance.md), with the last 0.7 (4e555b16f) and 0.8 in turn. Unless a section says otherwise, they had an idle 32-core EPYC guest.

## At the limits of load and size

Eight scripts of `checks/mended` ran four at a time, on eight cores each, with 0.8 at ce2fa87b9. The host withheld at most 9 s of CPU in a round.

| | 0.7 | 0.8 |
|---|---|---|
| scripts that pass, of 8 | 1, 0, 1 | 8, 8, 8 |
| updates in a drain: late or refused, % | 0.40, 5.24, 1.01 | 0, 0, 0.23 |
| at this share of the capacity, % | 62, 62, 50 | 50, 50, 62 |
| misses over TCP: others' UDP lookups refused, % | 32, 31, 16 | 0, 0, 0 |
| and their TCP lookups, % | 88, 87, 79 | 0, 0, 0 |
| a flood from 32 hosts: local lookups refused, % | 17, 17, 17 | 0, 0, 0 |
| and HTTP lookups and updates, % | 1, 17, 6 | 0, 0, 0 |
| a flood at 256 MiB: updates that failed, of 253 | 8, 22, 28 | 0, 0, 0 |
| the longest update, s | 12.5, 17.6, 20.8 | 0.7, 2.1, 1.4 |
| an overload: a quiet host's misses with no reply, of 500 | 244, 256, 270 | 0, 0, 0 |
| and with a ticket | 208, 195, 172 | 170, 148, 159 |
| `party add` of 9,000 islands: the longest wait of an update, s | 22, 21, 23 | 2, 2, 2 |
| an update beside 60,000 held denials: CPU, s | 2.7, 2.7, 2.9 | 0.03, 0.04, 0.03 |
| and writes, MB | 22, 22, 22 | 0, 0.01, 0.01 |
| one zone of a move of 4,000: CPU, s | 0.58, 0.52, 0.55 | 0.18, 0.19, 0.19 |
| and writes, kB | 4,154, 4,156, 4,151 | 30, 30, 30 |

The script of the drain passed twice on 0.7 too, so it shows less than the others. It lowers its rate until a drain with no updates has under 1% late, and 0.8 needed that twice, against once.

## The worst day, and where its time goes

This is `bench/worst-day --seed 7511 --phases --rate 300000 --threads 10` on 24 cores, with 0.8 at 2ff8aa645. The kills in turn of the next section ran on the other eight. **Time ran out before the third day of 0.8.**
The columns are in the order of the runs. No answer was wrong or older, the generator kept up, and all of about 243,000 tickets a day were right.

| | 0.7 | 0.8 | 0.7 | 0.8 | 0.7 |
|---|---|---|---|---|---|
| CPU that the host withheld, s | 1 | 1 | 1 | 47 | 99 |
| late in the worst 10 s, % | 0.01 | 0.01 | 0.01 | **1.22** | **3.01** |
| refusals | 1,681 | 0 | 0 | 0 | 13,412 |
| the killed gateway's return, s; the target is 3 | **4.4** | **3.7** | **4.7** | **3.9** | **4.6** |
| a survivor's CPU, % of a core; the target is 150 | **165** | **160** | **165** | **170** | **186** |
| of which the workers; the state loop | 112; 21 | 109; 21 | 112; 21 | 114; 23 | 123; 24 |
| a held name: typical; the slowest 1%, ms | 2.9; 9.0 | 2.8; 8.4 | 2.9; 8.7 | 3.2; 13.8 | 3.8; 29 |
| a miss: the same | 13; 26 | 13; 28 | 13; 26 | 14; 36 | 15; 60 |
| catch-up, s | 47.7 | 47.7 | 47.5 | 47.7 | 48.4 |
| peak MiB | 607 | 583 | 607 | 606 | 651 |

These are the phases of the first day of 0.8, in seconds and in % of one core, by [the same method and limits](where-the-time-goes.md) as [those of 0.7](time-of-0.7.md).

| phase | half | 90% | all | limit | computing | sending | on disk | awaiting a core | idle, and waiting for |
|---|---|---|---|---|---|---|---|---|---|
| Earth saves the edits | 19.7 | 33.3 | 36.2 | not known | 101 | 3 | 5 | 39 | 96: not traced |
| Earth sends them | 23.4 | 41.8 | 46.5 | 36 | 13 | 1 | 1 | 5 | 186: the link |
| Tharsis applies them | 24.5 | 43.0 | 47.7 | 36 | 74 | 87 | 7 | 129 | 39 |
| the killed gateway returns | | | 3.7 | about 1.5 | 147 | 7 | 8 | 216 | 46 |

The drain has no long tail, and the pacing has not slowed it. The last machine is the killed one, whose return is a sixth shorter and still short of cores.

## Kills in turn

These are `gateways_fail_in_turn_in_a_drain`, unchanged, beside the days above and in the same order.

| | 0.7 | 0.8 | 0.7 | 0.8 | 0.7 |
|---|---|---|---|---|---|
| late in the first 10 s, % | **8.4** | 0.09 | **7.8** | 0 | **10.3** |
| late in the worst later 10 s, % | 0.19 | **1.03** | 0.55 | **14.2** | 0.3, with no verdict |

**The first 10 s are now on time, but 0.8 failed both of its runs, and 0.7 neither.** The cause is not traced, so it may be new. Waiting for a gateway that trails, and the compiler's rank in an overload, are the suspects.

Each build then ran four times on a slower Xeon guest, four runs at once. The worst later 10 s had 3.0, 1.2, 1.0 and 29% late in 0.8, and 13, 6.9, 5.2 and 14% in 0.7. The first 10 s had 3 to 6%, against 0.1 to 8.
The generator fell behind in all but the run with 29%, so those show only that both builds can fail there.

## By AF_XDP

One day passed at 300,000 a second, where NSD passed at 90,000 and Knot at 85,000 on the same veth pairs. That is 3.3 times, from one pass each. [Cold frames](cold-frames.md) has those runs.

## Ten times the size

This is one run of `bench/ten-times-day --seed 7501 --link-rate 5e6` at dc4d33e99, on a 32-core Xeon guest that was slower than the EPYC, and not idle. The generator fell behind, so **it gives no verdict on the rate, and no comparison with 0.7.**
All 51 million lookups were answered, none was wrong or older, and all 526,370 tickets were right. Nothing broke.

| | target | measured |
|---|---|---|
| late in the worst 10 s, % | 1 | **1.11** |
| the drain, s | | 232 |
| a killed gateway's return, s | 5 | **10.1**: it counts at 1.6, has loaded its zones at 7.3, and then redoes a peer's effects |
| a refill, s | 12 | **28.9**: the copy runs from 2.8 to 20.0, and the zones load until 27.1 |
| bytes written for an edit | 250 | 233 |
| peak memory, MiB | 2,200 | **2,464** |

## What stands in the way

| target | what stands in the way | measured in |
|---|---|---|
| a return in 3 s | Both cores are full from the first second, with about 7 s of work, and no part is a quarter of it. The JDK keeps no compiled code between starts. | [cheaper-returns](cheaper-returns.md#what-stands-in-the-way) |
| kills in turn, three times of three | Not traced. | above |
| a cold start with no refusal | The cold ticket loop gets a sixth of the core, and each retry of a miss counts among the 2,048 that may wait. | the same |
| a return and a refill at ten times the size | Loading the zones takes 5.7 to 6.5 s by itself. The refill's copy takes 17 s more, and the gateway spends 13 s of CPU on lookups that it refuses or passes on meanwhile. | above |
| 150% of a core at 300,000 a second | The kernel has four fifths of the workers' time, and all of their Java is 22 to 30 points. | [cost-of-the-workers](cost-of-the-workers.md#what-stands-in-the-way) |
| an update in 50 ms beside 2,000 sites | Three changes to the sending gained nothing that showed, on hosts that withheld up to half of the CPU. | [fleet-to-its-end](fleet-to-its-end.md) |
| no late lookup in a flood on one core | The core is full, and the optimising compiler starves. | [pace-of-the-slowest](pace-of-the-slowest.md#what-stands-in-the-way) |
