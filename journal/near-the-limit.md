# What fails first near the worst day's limit

## The problem

The target is 2.6 times the better peer's rate. Version 0.5 had only been measured at half size over veth pairs, where it was level with Knot, so we feared a regression.
**None was found on loopback, but the target is not shown, and no change below is shown to raise the rate.** No peer ran on these guests, as it was not installed there.

CPU is a survivor's, in % of a core. *Late* is the share of the worst 10 s that took over 50 ms, and 1% fails. A star means that the generator fell behind, so the run shows no limit.
All days are at full size and `--load-only`. None gave a wrong answer or an older serial.

## Beside version 0.4

Seed 41, side by side on the halves of one otherwise idle guest, each build keeping its half. Each rate ran once.

| build | a second | late, % | CPU | the workers | misses' p99, ms | peak MiB |
|---|---|---|---|---|---|---|
| c1116320 | 242,000 | 0.04 | 142 | 86 | 42 | 545 |
| | 278,000 | **1.18** | 175 | 106 | 193 | 626 |
| | 320,000 | **3.36** | 186 | 108 | 9,175 | 699 |
| 7845424e | 278,000 | 0.36 | 164 | 107 | 176 | 636 |
| | 320,000 | **1.99** | 176 | 116 | 147 | 653 |
| | 348,000\* | **15.4** | 192 | 125 | 336 | 683 |

Misses no longer fail first. They and held names now run late together, in the 15 s after the kill.

## Those 15 seconds

These are from `perf`, the scheduler's switches and the JVM's log, in single days at 300,000 to 340,000 a second on a busy machine.

| finding | size |
|---|---|
| The kernel is most of a worker. | 78 of 98 points: sending 64, receiving 12. No function has over 3.3. |
| The optimising compiler and a checkpoint come together. | 10 to 25 points, and 12 to 21 for about four seconds. Only 5 points are idle. |
| The workers wait for a processor, though they have priority. | 32 points, and 37 waits a second of over 2 ms |
| A pause of either survivor stops both. | two or three a second on each, of about 6 ms |
| Misses make most of the garbage. | 15 kB each, before 4673177f removed the five largest sources |
| A checkpoint's snapshot keeps each shard that the drain replaces. | three to six collections of three pauses each, which can free little |
| The first query for an SOA, without RD, throws the compiled lookup path away. | four to six methods, at first light |

By calculation a survivor spends 8.5 µs on a lookup and its share of a miss, and 30 points on the drain. So even with no burst at all, such a guest would fail at about 390,000 a second.

## What was kept

**The warm-up asks in more ways (322fd73c).** Its lookups were all recursive, had no EDNS and never missed. So the code that it compiled was thrown away at the first real query, and again at the first SOA query.
With more forms, neither survivor of the next day threw any of `zone.lookup` away between the 15th and the 57th second. A form that it lacks, such as a referral from a zone that had none, still does that once.

**A checkpoint releases each shard once it is written (f23fbbb9).** It used to keep its snapshot until the files had been synced and read back.

Two pairs of days\* ran at 20,000 a second, with both labs on the same four cores of a very busy machine. Their drains took over 120 s, so checkpoints were slow, which favours this change. A third pair stalled.

| | before both changes | after |
|---|---|---|
| peak MiB | 641, 614 | 603, 578 |
| collections that the tables asked for, on each survivor | 30, 33, 34, 34 | 35, 28, 28, 31 |
| optimised units that met an unforeseen case in `zone.lookup` | 11, 14, 13, 13 | 2, 4, 3, 3 |

We had expected fewer collections, and none shows. Neither change was timed on an idle machine. One day\* alone on those cores drained in 49.8 s, and peaked at 532 MiB.

## What was tried and left out

1713ecac has all of these behind properties, and `bench/trial`, which ran them.

| trial | idea | result |
|---|---|---|
| niceness -20 for the workers, -15 for tickets and -10 for the state loop | catch up sooner after a pause | 0.42% late, against 1.37 as it is and 2.79 at a middle setting, in 15 shuffled seconds each of one day\*. It would starve HTTP and the compiler in a flood, and the packaged service allows only -10. |
| niceness 10 for the compiler and checkpoints while the workers are busy | the same, with nothing else changed | 39% late, beside 34% without, at 312,000\* |
| niceness -5 for the compiler in an overload | end a cold start sooner | Three cold gateways on one busy core lost 21 to 28 s of their first 39, against 20 to 29 without, in six runs each. We did not check that the rule had fired. |
| ordinary priority for the state loop | the drain can wait | The workers got 147 points for 134, but the drain took 120 s for 82, with six times the refusals\*. |
| batches of 512 | fewer rounds of the fence | The probes' thread took 3.4 points, where other guests had 4.8. But six such batches are 18 ms of work, which is nearly the client's patience, so they may deepen an overload. |
| answering 32 queries at a time | stay in the nearest cache | Java took 1.30 µs a lookup, beside c1116320's 1.25. On the first guest it had taken 1.02 to 1.08 times that build's, so nothing shows. |
| a larger survivor space, and tenuring after two collections | old layouts die young, and free their shards | not measured alone |
| huge pages for the heap and the code | fewer misses in the TLB | 45.7 points against 48.0, and 38 MiB more, on two followers at 20,000 a second. The other follower also tracked native memory. |

The second, third, fifth, sixth and seventh together passed 350,000 a second once, with 0.14% late and a CPU of 172. On that guest c1116320 passed 270,000, with a CPU of 145, and was tried no higher.

## What we had wrong

To save time we prepared ten labs at once, and ran two loads at a time. The host then withheld about 1,900 s of processor time, beside 14,800 s that it gave. Every day that ran beside another collapsed, even at 312,000 a second.
The two that passed were those whose neighbours had broken off, and those neighbours were the build that the trials were to be compared with. At 392,000 the cold start never ended, with the compiler's priority or without. We cannot tell the host's share in these collapses from the trials' own. So ten days settled nothing. **Run one lab at a time.**

## What is left

| | points at 320,000 | what could cut it |
|---|---|---|
| the kernel, for each packet | 93 | only [AF_XDP](af-xdp.md) |
| Java, for each lookup | 23 | prefetching aliases' targets and the marks of use: about 3 |
| misses | 19 | their own target would save 11 |
| the drain | 17 | |
| the compilers | 10, and twice that after the kill | a gateway that has served for minutes pays little of it |
| the fence's probes | 5 | larger batches: under 2 |
