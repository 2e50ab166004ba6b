# Applying a backlog faster

## The problem

The target is 3 million edits in 11 s on three nodes of two cores, under 20,000 lookups a second. That
allows a node 22 s of CPU in all. The first real run (`bench/worst-day --link-rate 0 --kill none`) took
35.6 s and 53 to 58 s of CPU a node, with a flight recording on. `ledger.ApplyBenchmark`, which runs
only the state loop's part, took 11.7 s of CPU and allocated 10.5 GB.

The machine's load average was 55 to 100 on 32 cores throughout. Wall times moved by a factor of two
between runs of like builds, so we steered by each thread's CPU time, from `/proc/PID/task/*/schedstat`.

## The state loop (384f024)

The changes went in together, so the table gives profile samples, of about 11 ms each.

| work | before | after | change |
|---|---|---|---|
| reading names for the script | 225 | 151 | References are decoded 32 ahead, and their memory is fetched at once. One search by tag replaces a search by tag, a search by name and three hash maps. |
| checking and recording | 338 | 146 | The replica keeps the script that came, where it used to sort the edits and write the same script again. The hashes run over the stored bytes. The SOAs between two heads cancel out of the digest, and are not hashed. |
| full shards | 151 | about 40 | A shard is compacted with its index in place and no name hashed. It is rebuilt only to grow its index, split, or drop deleted names. |
| all | 991 | 532 | |

With scratch entries reused as well, the benchmark takes 5.1 to 5.8 s of CPU and allocates 2.9 GB. It
ends at the same head as before.

Fetching ahead needed a change of format. References to owners and to anchors shared three columns, and
which came next depended on the receiver's records. Anchors now have a column of their own, which also
took the backlog from 13.15 to 13.11 MB.

Keeping the script as it came opened a hole that sorting had closed. A hub could split one name's edit
in two: the delta, and so the signed head, would be the same, but the second half would overwrite the
first. So each edit must start from what the name owns at that moment, and a test sends such a script.

## The compiler (858679e)

We had not expected the JIT compiler to be the second largest cost: 7 to 8.6 s a node in one drain. Much
of it went on code that runs some thousands of times, such as TLS, Raft and signatures. The three nodes
do the same work, so one run compared three settings.

| flags | C2, s | state loop, s |
|---|---|---|
| none (the run before) | 7.0 to 8.6 | 9.5 |
| less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) | 3.7 | 9.0 |
| ten times the thresholds for C2 (chosen) | 4.0 | 9.5 |
| both | 1.9 | 9.8 |

Thresholds only delay compiling, while less inlining changes the final code, that of lookups too. It took
the benchmark from 5.1 to 6.0 s in one noisy pair of runs, and its effect on lookups was not measured. It is
the first thing to try for the next 2 s.

## Memory

Only 22 MiB of the heap is live in a drain, yet G1 had committed 370 MiB.

| flags | peak of the three nodes, MiB |
|---|---|
| young generation of 192 MiB, first code | 603, 713, 761 |
| 48 MiB, `GCTimeRatio=3` (384f024) | 564, 679, 856 |
| 48 MiB, `G1ExpandByPercentOfAvailable=0` (chosen) | 505, 509, 508 |

The second row was a wrong guess. G1 scales its threshold for growing by the heap's share of its maximum,
down to 1% of the time, so with a large maximum the ratio has no effect, and each step doubles the heap.
The chosen flag makes a step one region. One transaction of 2.4 million edits still got the 2 GiB that it
needs, and finished in 70 s (89 and 100 s before, under other load).

After a drain a node kept about 140 MiB more than after a restart. Of that, 60 were gaps in the tables, which are now
[given back](zone-table.md#giving-memory-back-93e8788). It still held 450 MiB, against a target of 375:

| a follower, 12 s after the drain, MiB | before | after | change |
|---|---|---|---|
| tables | 168 | 152 | [less spare room](zone-table.md#giving-memory-back-93e8788) |
| heap | 94 | 44 | [room by the rate of allocation](jvm.md#the-heap-of-a-busy-node-fd3e46e-5559729) |
| start-up cache | 63 | 53 | no profiles |
| malloc: RocksDB, the compilers, sockets | 56 | 46 | not separated |
| code, libraries and the rest | 69 | 74 | more is optimised |
| all | 450 | 369 | |

Not relocating the start-up cache made no difference to what is resident.

One run found a worse case. A node that shared its cores with a busy program fell behind, and handed
every lookup to its fence loop to be passed on. The limit of 512 was checked only on that loop, after
its queue, so the node grew to 2 GiB and never showed a new serial in 90 s. Workers now count what they hand over (97d6393).

## From 16 s to 9 s

With quieter cores the same code took 15.9 s, and 24.5 to 28.5 s of CPU a node. A profile of a real node gave the list. Lookups and the fence
were made cheaper at the same time, from 7.4–9.1 s to 2.6–2.8 s, so not all of the gain is from these changes.

| work | before | after | change |
|---|---|---|---|
| the table, history and hashes, run alone in turn | 4.3 to 4.7 s, 2.9 GB of garbage | 2.9 to 3.0 s, 0.66 GB | Edits stay packed in one array from the script to the table, and [drafts are in the table](zone-table.md#drafts-in-the-table-c0fea43) (c0fea43). Busy shards get more room, and are copied less often (93e8788). |
| Ed25519 | 0.55 s | none | A segment from the origin itself is authenticated by the pair's key already. The signature only served to compare heads, and 8 bytes of hash now do that (ec12ddb). A faster library would have kept the work, and added a dependency. |
| the optimising compiler | 2.5 to 2.8 s | 1.0 s | Less code runs. We did not separate the causes. |
| checkpoints | 0.7 to 0.9 s | 0.35 to 0.5 s | A shard is saved with its index, where each name was hashed again on the heap (93e8788). |
| the state loop, in all | 8.2 to 8.7 s | 4.6 to 4.8 s | |

We expected packed edits to halve the first row, and they took off a quarter before the other changes. What is left is mostly waiting for memory, and SHA-256, of
which the digest needs one block for each record. The JDK's usual compiler thresholds (4.5 against 4.3 s, in a noisy set of runs) and huge pages for the heap (4.5 s) gained nothing.

## History, and a dead follower (3930832, ea68603)

History cost 0.4 s on the state loop, 0.45 s in flushes and 1.4 s in compactions. Files of its own would need their own checkpoints and repair.
RocksDB's blob files need neither, and took compactions to 0.12 s and flushes to 0.5 s. Its default, to rewrite the oldest quarter of them at each
compaction, would cost in proportion to the whole history, so the share is 3%.

A fifth of a leader's garbage was a megabyte of log, read and encoded again and again for the dead node. A silent follower is now sent no entries.
With smaller savings in the ledger, a leader's garbage in a drain went from 2.5 to 1.6 GB.

One follower of the old build and one of the new ran in one island, at 2 Mbit/s and 100,000 lookups a second:

| CPU s in the 68 s of the drain | 1d5dc9a | 3f8b1e4 |
|---|---|---|
| state loop | 15.7 | 12.8 |
| log | 12.4 | 9.7 |
| checkpoints | 3.9 | 3.3 |
| RocksDB's flushes and compactions | 3.0 | 1.6 |
| compilers | 4.0 | 4.9 |
| all but lookups | 42.4 | 35.8 |

In the first 12 s they were level, 8.3 against 8.8. Most of the gain in the first two rows came from
[lower thresholds for the compiler](jvm.md#the-compilers-thresholds-3f8b1e4), which were then taken back. The backlog itself is only about 4.5 s of the state loop, with a flat profile; the rest is tickets. The log's cost goes by the
number of entries, and half of it is the sync. A log of preallocated files would spare the sync of the inode, about a sixth, and was not built.

## Two deliveries in flight

The state loop is then busy for 70% of the drain, and we took the rest for waiting on each delivery's commit. a45198c proposed the next
delivery before applying the last, with one letter in each so that tickets would wait no longer. It took 9.2 s, and 15.5 s at a load of 90.
One delivery in flight took 7.8 to 11.2 s. With no gain to show, it was removed (e877cb7). The runs were too noisy to say why.

## Restarting just after a drain

Checkpoints take at most a tenth of the time, so an unthrottled drain ends with several seconds of log
to replay. A restart at that moment took 5.2 s, against 1.4 s once the next checkpoint existed. A checkpoint
now starts 200 ms after a burst ends (beb94be). That shortens the time in which a restart is slow, but not such
a restart. A starting node that passed queries to its peers until it had caught up would do that.

## The first copy of small zones (d2b313a)

`feed.FirstCopySize` counts the letters for 40,000 zones, whose AXFR through zstd -19 is 1.74 MB.

| a copy's head | zones as loaded, MB | zones with histories, MB |
|---|---|---|
| chain and digest, 32 bytes each | 4.09 | 4.23 |
| 4 bytes of digest, and the chain only after a first transaction (chosen) | 1.55 | 3.08 |

We had suspected the parts, which are 8.4 MB when each is packed alone, but a letter compresses 256
of them together. The cost was the hashes. The signature covers the parts themselves, so the digest
only catches accidents. The chain cannot be worked out from the records, and it authenticates every
later delta, so we did not shorten it: it is 1.28 MB of the 3.08.
