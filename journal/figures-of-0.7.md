# The figures of version 0.7

## The problem

The README's rate was from 0.6, and its other figures from 0.5. No rate of 0.7 [had passed three times in three](which-seconds-fail.md#beside-06-and-nsd), and several targets had one run or none.

This entry has every later run on an idle 32-core guest, one lab at a time. The runs of one table took turns on one guest, and each table may have had another. Version 0.6 is 8884921d. **Bold** failed, or missed its target.

## The rate

These are `bench/versus --seed 6402 --threads 11 --load-only`, with 0.7 at 3e9692a1. Each system began a step below the rate at which it had been marginal.
The rule was set beforehand: after a failure its rate drops a step, and its count starts again. A failure with the generator behind counts for nothing.

| | a second | late in the worst 10 s, % | catch-up, s | peak, MiB | a survivor's CPU, % |
|---|---|---|---|---|---|
| 0.7 | 320,000 | 100, with the generator behind | 83.2 | 633 | 181 |
| | 320,000 | 0.03, 0.01, **2.32** | 48.1, 47.9, 54.4 | 603, 599, 624 | 179, 164, 189 |
| | 300,000 | 0.04, 0 | 47.8, 47.8 | 614, 604 | 166, 155 |
| | 300,000, on the next section's guest and seed | 0.78 | 53.7 | 612 | 181 |
| 0.6 | 300,000 | 0.02, 0.04, 0.24 | 47.8, 47.8, 47.8 | 626, 600, 642 | 166, 168, 169 |
| NSD | 150,000 | 0.57, 0.37, 0 | 18.0, 18.8, 15.3 | 2,092, 2,092, 2,090 | 191, 186, 189 |
| Knot | 140,000 | **54** | 30.9 | 3,688 | 190 |
| | 125,000 | 0, 0, 0 | 25.4, 24.6, 28.2 | 3,688 each | 186, 183, 190 |

The host withheld 248 s of processor time around the first day, and 29 s in the ten minutes around the failure at 320,000. The generator kept up in that one, so it counts.
The days of 0.7 at 300,000 came last, after the others' three rounds. Time ran out before the third, so it had another guest.

**So 0.7 has shown no higher rate than 0.6.** We had expected 320,000 to hold, since 340,000 had passed twice. Both hold twice NSD's rate, against a target of three times. No system's rate was raised here, so each may hold a little more.

## The whole day

These are `bench/worst-day --seed 6403`, at 20,000 lookups a second, with every inbox read. All six passed, each with 17,166 tickets right, and no answer wrong, older or missing. The host withheld some time in the first round.

| | 3e9692a1 | 0.6 |
|---|---|---|
| survivors' p99, ms | 9.0, 7.2, 7.3 | 8.7, 7.0, 6.9 |
| their misses' p99, ms | 28, 22, 23 | 26, 22, 23 |
| catch-up, s | 53.2, 52.9, 52.9 | 53.2, 52.8, 52.9 |
| peak memory, MiB; the target is 450 | **546, 524, 548** | 538, 510, 513 |
| a survivor's CPU, %; the target is 35 | **65, 56, 57** | 62, 49, 51 |
| of that, checkpoints | 7.0, 6.7, 6.6 | 4.4, 2.2, 2.2 |
| of that, the state loop | 19.1, 16.7, 17.2 | 17.4, 15.1, 15.2 |
| the killed gateway's return after the load, s | 5.2, 4.0, 4.5 | 6.2, 5.1, 5.2 |

This seed's backlog is 12.7 MB, which takes the link 51 s, so its catch-up is longer than the others' 48 s.
**At this rate 0.7 costs more than 0.6:** 3 to 6 points of CPU, and 8 to 35 MiB. Most of that CPU is in checkpoints, and we guess that [writing them by change](checkpoints-by-change.md) puts one more in the drain. We did not count them.

## Kills in turn

`gateways_fail_in_turn_in_a_drain` ran unchanged. It had had 41 and 56% late [at 7a046226](returns-on-one-core.md#the-test-still-fails), before three changes were reverted.

| | late in the worst judged 10 s, % | in the first 10 s, which is not judged | refusals with no fault | passed |
|---|---|---|---|---|
| 4e555b16 | 0.01, 0.67, 0.23 | 6.1, 6.9, 5.8 | 0, **3**, 0 | **2 of 3** |
| 0.6 | 0.78, 0.04, 0.31 | 13.2, 11.2, 13.0 | **12**, 0, 0 | **2 of 3** |

Both failures were at the third gateway, about 38 s in, between two bouts of kills. We did not find their cause.
The lateness did not come back. But 7a046226 did not run on this guest, so these runs do not show that the reverts cured it.

## The other targets

These are of 4e555b16, with seed 6401. No answer was wrong or older in any worst day.

| `bench/worst-day` with | late in the worst 10 s, % | survivors' p99, ms | catch-up, s | peak, MiB | a survivor's CPU, % | |
|---|---|---|---|---|---|---|
| `--floating --load-only`, at 20,000 | 0.45, 0.39, 0.50 | 7.4, 7.2, 7.0 | 47.4, 47.0, 47.1 | 570, 510, 514 | 65, 63, 59 | 906, 781 and 997 of 1.3 million had no answer |
| `--uniform --load-only`, at 320,000 | 0.02 | 12.0 | 47.7 | 612 | 174 | |
| every inbox read, at 320,000 | **17.1**, with the generator behind | 90 | 74.1 | 626 | 188 | all 341,358 tickets were right |

The host withheld 90 s of processor time during the last two, so the last says nothing of the rate.

`bench/floods` ran once for each version. 0.7 left no lookup unanswered, and 0.6 left 13 in the second row.

| p99 in ms beside | held names: 0.6 | 0.7 | misses: 0.6 | 0.7 |
|---|---|---|---|---|
| nothing | 4.7 | 4.6 | 21 | 20 |
| one miss from every host | 10.8 | 7.7 | 623 | 22 |
| one host's new misses, under its limit | 13.3 | 10.0 | 125 | 78 |
| the worst of the four other floods | 5.2 | 5.1 | 22 | 20 |

So did `bench/come-back`. The target was to be no worse, and **0.7 was slower in every return but one.**

| seconds until a gateway answers from its own table | 0.6 | 0.7 |
|---|---|---|
| killed while idle | 1.3 | **1.9** |
| in a flood of misses | 2.2 | **2.8** |
| in a drain, after 15 and 5 s away | 4.0, 2.5 | **4.9**, **4.0** |
| with its whole island | 3.3 | **3.7** |
| with an empty disk | 7.8 | 6.6 |
| bytes written for an edit | 319 | 282 |

`bench/update-load` was [worse too](queues-by-wait.md#version-07-beside-06).

## Single days of b62bea9b

These had seed 6321. They are the first whole days by AF_XDP with [short queues](which-seconds-fail.md#af_xdp).

| day | result |
|---|---|
| AF_XDP at 330,000 | passed: 0.67% late, catch-up 49 s, 650 MiB |
| AF_XDP at 380,000 | **failed:** 5.2% late, catch-up 78.6 s |
| NSD at 110,000, on the same veth pairs | passed with room, so 330,000 is less than three times its rate |
| sockets at 20,000, with every inbox read | passed: survivors' p99 6.5 ms, catch-up 48.2 s, CPU 47.5%, 550 MiB, and 16,230 tickets right |
| `retry_storm` | none late |

## Not measured

No day of `baseline` ran beside this version. AF_XDP has no three passes at any rate, and no peer's limit on its pairs. The whole day with every inbox read has no verdict at the highest rate.
