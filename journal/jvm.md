# The JVM of a node

Unless stated, each figure is one run of the worst day at a quarter of the size, at 20,000 lookups a second, with two
cores a node. Other work often shared those cores, and that moved the p99 of lookups more than any flag did: the same flags
gave 1.6 ms on quiet cores and 16.9 ms on crowded ones. So flags were compared by the JVM's own log, and where possible on
three nodes of one run.

## The collector

With one node of three dead, a pause of either survivor stops both. For a p99 of 2 ms, the parts of all their pauses beyond
2 ms must come to well under 1% of the time.

| two survivors, about 35 s | pauses | median ms | longest ms | beyond 2 ms, in all | collector's threads, CPU s | resident MiB | other work, cores |
|---|---|---|---|---|---|---|---|
| G1, 48 MiB young (kept) | 57, 46 | 3.8, 3.2 | 18 | 237 ms | under 0.2 | 292 | 0.1 |
| Serial, 24 MiB young | 127, 100 | 2.0, 2.4 | 70 | 794 ms | 0.5 | 281 | 1.9 |
| ZGC, soft limit of 96 MiB | 1,610, 3,499 | 0.3, 0.2 | 91 | 5,298 ms | 7, 13 | 398 | 2.5 |
| generational Shenandoah, the same | 2,388, 1,732 | 0.3 | 34 | 1,318 ms | 10, 11 | 873 | 3.2 |

The losers ran on busier cores, which overstates their pauses, but hardly their CPU and memory. In a heap this small the
concurrent collectors never stop, and each of their many short pauses must first wait for threads that have no core. A larger
heap was not tried, as the memory target leaves no room. Serial answers the zone table's calls for a collection with a full
one. The drain has since made a quarter of the garbage, which halved G1's count.

| G1's flags, on three nodes of one run | young pauses, median ms | remark, median ms |
|---|---|---|
| as before | 4.6 | 15.3 |
| no class unloading while marking, and tenuring after two collections | 3.6 | 0.7 |
| and one collector thread, with regions of 1 MiB (on the leader, which allocates more) | 4.5 | 0.8 |

The zone table frees its memory by marking, every few seconds of a drain, so remark was 44% of the paused time. Only that flag
was kept. Its price is that stale compiled code stays; a node has used 14 MiB of the 240 reserved, but none ran for days.
We had guessed that young pauses waited for the second thread to get a core. Often they do, yet one thread was no quicker.

At full size, a young generation of 24 MiB saved 14 MiB and raised the young pauses' total from 248 to 373 ms. Less
inlining saved 0.8 of the optimising compiler's 1.8 s, and was left out, as its effect on lookups is still unmeasured.

## The start-up cache

JDK 25 saves method profiles in it, so the rehearsal now runs lookups, misses and updates for 5 s (8b240f0). We expected
much from this, and got little.

| a cold node on one core, 6,700 lookups a second | CPU s in 0-2 s | 2-5 s | 5-10 s | 10-15 s |
|---|---|---|---|---|
| classes only | 1.50 | 1.79 | 2.92 | 2.64 |
| with profiles | 1.66 | 1.63 | 2.77 | 2.42 |
| and the usual thresholds for the optimising compiler | 1.84 | 2.21 | 3.02 | 2.65 |

Profiles move compiling earlier, and save about 4%. They were later dropped (ac694d4): they cost 9 MiB, and
[slowed a returning node](failover.md#why-a-transfer-beside-a-replay-was-slow-ac694d4-ea68603-e5b32aa). None of the three had more than 13 late lookups, so cold code alone does not explain
the 10 to 15 s of refusals once seen on two-core machines. Those also carried network tunnels, and had a log to replay.

## The compilers' thresholds (3f8b1e4)

Ten times the usual thresholds suited a drain of ten seconds. But the code of a log entry runs a few hundred times a second, so it
stayed for minutes in the first compiler's form, which counts every branch. Two followers of one island were started with different flags, under 60,000
lookups a second:

| CPU s | optimising compiler, first 51 s | state loop and log, first 17 s | the same, third 17 s |
|---|---|---|---|
| ten times (kept) | 3.1, 2.8 | 7.3, 5.3 | 4.0, 4.3 |
| ten times, with profiles in the cache | 2.6 | 6.2 | 4.2 |
| three times | 5.3 | 4.3 | 2.7 |
| the usual | 5.7 | 4.5 | 2.5 |
| the usual, with less inlining | 3.6 | 5.0 | 3.1 |

Three times was adopted, and then taken back. In alternating runs an unthrottled drain took 14.2 and 15.0 s with it, against 11.5 and 12.8 s:
the code for each bundle crossed the threshold too late to repay its compiling, on the relay too. On the worst day it gained nothing in the first
12 s, which hold the kill, and a node that has run for some minutes gets the same code either way.

Less inlining in the first compiler took its code from 22 to 19 MiB, and was kept.

## The heap of a busy node (fd3e46e, 5559729)

A node that only answered lookups kept the 56 MiB of room that a drain needs, in a heap of 94. The room now follows the rate of allocation, and the
heap is 40 to 47 MiB twelve seconds after a drain. The first version left the survivors out of its sum, so the heap never fitted, and it marked
every 5 s. G1 then marked the tighter heap by itself, 19 times in a drain against 8, until it was given a fixed threshold.

We had blamed pauses for the survivors' p99 of 3 to 5 ms. They are 2 to 4 ms each, and 0.3% of a node's time in a drain at 2 Mbit/s.
The p99 was 3 to 4 ms in the seconds before the first light too, so most of it has another cause.

## An idle node

See [a node's footprint](footprint.md).

## An outpost's memory (c6b4eda)

It grew with the federation, though the live heap stayed at 11 MB. Reading a large federation file leaves its parse tree in
the old generation, mixed with what lives on. Marking frees only regions that are wholly dead; the rest are packed by the
young collections that follow, and an idle node has none. The heap's floor of 80 MiB then kept every page that was ever used.

| three gateways of one outpost, idle, 80 to 180 s after the start | 10 islands, MiB | 320 islands |
|---|---|---|
| before | 155 to 161 | 197 to 201 |
| no floor, and one marking when the node falls quiet | 147 to 153 | 188 to 198 |
| marking again and again | 155 to 159 | 176 to 191 |
| garbage made on purpose between two markings | 152, 156 | 167, 175 |
| and regions of 1 MiB (that node also had one collector thread) | 154 | 158 |

Repeated marking failed because each abandons the packing that the last had planned. A full collection would do it in 31 ms,
but a node that allocates little may still be answering many lookups. Without the floor a busy node would collect too often, so
`HeapSizer` sets G1's free ratios from the rate of allocation.

## A heap that grew around nothing

One HTTP client took a gateway to 2.2 GiB with 11 MiB of heap in use. G1 adds a region after four young collections whose pauses pass a share of the time. That share is 1 / (1 + `GCTimeRatio`), scaled down by how
far the heap is below half its limit, to no less than 1%. So our small heaps were held to 1%. G1 expects a larger heap to bring a larger young generation and fewer pauses, but ours is fixed, so the growth never ended.

With `-XX:GCTimeRatio=1` the share is the heap's part of its limit, and rises as the heap does. Side by side on a machine of 8 GiB, the old flags passed 675 MiB after 30,000 lookups, and the new ones were at 311, and at 345 at most after 60,000.
It needs no thread that sizes the heap. The level still follows the limit and the collector's load, so a machine of 16 GiB or more should settle higher; that was not measured.
