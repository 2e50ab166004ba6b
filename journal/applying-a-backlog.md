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

After a drain a node keeps about 140 MiB more than after a restart. In one such node, the table's
regions held 226 MiB for about 160 MiB of shards. The likely cause is that a checkpoint holds a snapshot
while shards are being replaced, so new ones go to higher addresses, and they stay there when the writes
stop. Moving them down needs a new snapshot that no log entry caused, and was not built.

One run found a worse case. A node that shared its cores with a busy program fell behind, and handed
every lookup to its fence loop to be passed on. The limit of 512 was checked only on that loop, after
its queue, so the node grew to 2 GiB and never showed a new serial in 90 s. Workers now count what they hand over (97d6393).

## What stops 11 s

In the best run (17.3 s) a node used 25.5 to 28.3 s of CPU: the state loop 9 to 10, lookups and the fence
6.5 to 7.3, the compiler 2.6 to 4.7, RocksDB 1.5 to 2.2, and the log, link and checkpoints most of the rest.

- The state loop needs 4 s more than the benchmark. About 1.1 s is the JDK's Ed25519, for one seal in
  each segment. Parcels, tickets and code not yet compiled share the rest.
- Without lookups the drain still took 14.9 s. Letters are delivered one command at a time, so the loop
  waits for a commit after every two segments. Two commands in flight would hide that wait, but tickets
  would queue behind twice as many segments, and on a real link the letters come one at a time. Not built.
- A pipeline across threads was not built either: two cores are already the limit, and it adds work.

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
