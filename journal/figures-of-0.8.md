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
| a cold start with no refusal | The cold ticket loop gets a sixth of the core, and each retry of a miss counts among the 2,048 that may wait. | the same |
| a return and a refill at ten times the size | Loading the zones takes 5.7 to 6.5 s by itself. The refill's copy takes 17 s more, and the gateway spends 13 s of CPU on lookups that it refuses or passes on meanwhile. | above |
| 150% of a core at 300,000 a second | The kernel has four fifths of the workers' time, and all of their Java is 22 to 30 points. | [cost-of-the-workers](cost-of-the-workers.md#what-stands-in-the-way) |
| an update in 50 ms beside 2,000 sites | Three changes to the sending gained nothing that showed, on hosts that withheld up to half of the CPU. | [fleet-to-its-end](fleet-to-its-end.md) |
| no late lookup in a flood on one core | The core is full, and the optimising compiler starves. | [pace-of-the-slowest](pace-of-the-slowest.md#what-stands-in-the-way) |
