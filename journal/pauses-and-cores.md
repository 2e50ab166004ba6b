# Pauses, compiling and more cores

## The problem

With [lookups first](lookups-first.md), the workers have 132 of a survivor's 200 points, each 1% of a core. The optimising compiler takes 12, and both survivors stop whenever either collects. With a heap so large that it never did, a trial had gained 17%.

All rates here are from that entry's short days, in thousands a second, one day each. Differences under 8% are noise. b45e2b1f has the switches and the rigs.

## The collector

| | rate | pauses in 20 s | their sum, ms | the longest | MiB |
|---|---|---|---|---|---|
| **G1, 40 MiB young** | 428 | 67 | 354 | 16 | 593 |
| G1, 128 MiB young, with more room for survivors | 424, 459 | 38, 40 | 235, 231 | 19, 13 | 643, 635 |
| ZGC, with a soft limit of 400 MiB | 402 | 143 | 1,554 | 367 | 923 |

We had expected ZGC to win, as it had gained 14% before there were ranks. We did not trace its long pauses.

A follower also took 10,000 lookups a second through a drain, on a busy machine, with a soft limit of 128 MiB for the concurrent collectors.

| | CPU, points | MiB | pauses, ms in 30 s |
|---|---|---|---|
| **G1** | 49 | 495 | 127 |
| generational Shenandoah | 71 | 596 | 70 |
| ZGC | 115 | 567 | 1,021 |

G1 stays as it is. The larger young generation may gain a little at the limit, but would cost 45 MiB on every day.

Over half of G1's pauses in a drain belong to the markings that the zone table asks for, about once a second, to free its old shards. Twice the room for survivors, in the same 40 MiB, halved those markings. But the pauses then summed to 393 ms against 304, since there were more young collections. Counting a shard's readers would end the markings, and is the next thing to try.

## Compiling

| | rate | the optimising compiler, points | the workers' Java |
|---|---|---|---|
| as it was | 422 | 12.7 | 28.4 |
| **less inlining** | 428 | 5.3 | 28.7 |

[An earlier trial](jvm.md#the-collector) had left that out, since its cost to lookups was unknown. None shows.

At 10,000 lookups a second, most of a worker's Java time was code that runs once for a batch. At 250 batches a second it needs minutes to be optimised.

| thresholds, one run each on a busy machine | the workers' Java, points | the optimising compiler |
|---|---|---|
| ten times the usual | 7.6 | 2.4 |
| 0.4 times the usual for sockets, the fence and the workers | 6.3 | 2.7 |
| the usual for all | 4.9 | 9.2 |

Those three packages now have the usual thresholds. With 0.4, [the warm-up](cold-start.md) would reach them at every start.

## What was left out

| idea | result |
|---|---|
| four batches of 512, for six of 256 | 422 against 412, and 424 against 459. The probes' thread saves 1.5 points. |
| fetching a batch's marks of use and third cache lines ahead (df8ac0dd) | Parsing, finding and writing take 0.5 µs of a lookup's 6 to 7, when timed alone. This saved 0.01 to 0.08. |
| sending a batch's replies as segments of one buffer | Not built. It needs one destination port and equal sizes, which a load generator has and hosts do not. |

## More cores

One follower took all the load, with no drain and no misses.

| | rate | against two cores |
|---|---|---|
| two cores | 278 | |
| **eight cores and workers, one socket** | 1,019 | 3.7 times |
| eight, with a socket for each two workers | 1,194 | 4.3 times |

So the limit had only been the default of four workers, which is now eight. What they share is the socket, and that costs 15%.
A socket for each pair was left out, since the kernel then deals a light load to all of them, and each runs its own rounds. It needs a filter that changes with the load, and is the way past eight.
