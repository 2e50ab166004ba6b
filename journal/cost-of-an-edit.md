# The cost of an edit

## The problem

In a drain a gateway wrote about 600 bytes to disk for each edit, of which it had received 4.4. Two thirds were the zone, written again at each checkpoint.
The rest was mostly history, 70 bytes an edit, which passed through the store's write-ahead file, its write buffer, LZ4, a file of large values and the effects.
The drain was about half of a survivor's CPU at 20,000 lookups a second.

## Where history goes (99b90fc1)

| design | verdict |
|---|---|
| A tighter block, with no SOA in each step and each name once | Not built. By a count of its fields it takes 44 to 48 bytes an edit, and every copy stays. |
| Blocks compressed before they enter the store | Not built. The replicated state would depend on zstd's version. |
| Files that the ledger owns | Not built. Checkpoints, backups, refills, second copies, digests and salvage would each need a case for them. |
| **Filed tables**: the store appends a table's values to files, and keeps their places as rows | Chosen. Callers and digests see rows. The files lie in the store's folder, so whatever handles its tables handles them. |

Effects name the places of their values, and keep hard links to the files. So history is written once, and a peer that asks for effects still gets the bytes.

We first meant to file every value over 4 KiB. But a place must then be told from a value, and finding the live places takes a scan of the whole store.
With tables of their own it takes a scan of about 2,000 rows. The simulation's disk runs the same code over its store in memory.

Filed history is not compressed. After a drain a checkpoint takes 287 MB, where it took 205, and a refill or a backup reads that much more.
A refill took 4.1 to 4.5 s, against 3.9 to 4.4.

## How often the zone is written (67815fab)

A checkpoint was due at a flat 62 MB of effects. That rewrote 148 MB of zones seven or eight times in a drain, while a small island on a slow machine went without one and had seconds to redo.
It is now due at 0.6 of the zones' size, from 17 to 333 MB. Filed bytes count for an eighth, since a start only copies them.

The price is paid by a gateway that dies just before a checkpoint. It has about 27 s of a drain to redo, where it had about 10.
Above 570 MB of zones the bytes for an edit grow again. We chose that over starts that grow without a limit.

A new checkpoint's files are checked in the pass that takes their checksums. That was not timed by itself. RocksDB's tables are still read twice, as it checks them by their paths.

## The state loop

`ApplyBenchmark` applies the 3 million edits on one thread. These are its seconds of CPU on a busy machine, where like builds differ by 5 to 10%. Only the figures of one row can be compared.

| change | before | after | kept |
|---|---|---|---|
| filed history: profile samples in `commit`, ms | 614 | 332 | yes |
| forced inlining of the JDK's unaligned reads; one profiled run each | 5.63 | 5.32 | yes |
| the delta written in place, and written entries noted in runs; 0.97 GB of garbage becomes 0.63 | 4.81, 4.85, 4.97 | 4.52, 4.66, 5.00 | yes |
| prefetching in plain passes over 64 names | 4.52, 4.66, 5.00 | 4.41, 4.61, 4.65 | yes |
| no AVX-512 | 3.79, 4.36, 4.39 | 4.63, 4.88, 5.03 | no |
| no inlined copies of small arrays | 3.79, 4.36, 4.39 | 3.98, 4.35, 4.42 | no |
| overwriting an entry that no reader can see (9826ab8a) | 4.03, 4.18, 4.37 | 3.98, 4.20, 4.44 | no |

The second row was a surprise. The optimising compiler took `Unsafe.getIntUnaligned` for a rare call at about half of its sites, so a read of a slot was a real call.
We had guessed that masked stores stalled the loads that follow each small copy. The two rows on AVX-512 and small arrays say not.

An edit's name is still sought twice. The second search is 5% of the work, and part of that is for new names, which are sought only then. It is also what refuses a script that names an owner twice, so it stays.

What is left is flat:

| share of applying | |
|---|---|
| SHA-256 of each record and each step, which the heads fix | 16% |
| finding names by tag, and by name | 16% |
| waiting for memory | 10% |
| repacking full shards | 9% |
| writing history | 8% |
| decoding, merging, checking and copying, none over 5% | the rest |

## All together

These are from [three runs side by side](effects-weighed.md) on an idle machine, for a follower through a whole drain at 20,000 lookups a second. They include its tickets.

| | before (330753c6) | after (c6fc8c97) | limit |
|---|---|---|---|
| bytes written for an edit | 576, 575, 579 | 264, 265, 264 | 56 to 125 |
| the state loop, % of a core | 18.4, 17.4, 17.5 | 17.0, 16.1, 15.9 | 1.2 for the edits |
| checkpoints | 3.7, 3.7, 3.2 | 2.6, 2.0, 1.7 | |
| RocksDB's threads | 1.9, 1.8, 1.8 | under 0.4 | |
| the whole gateway | 63.4, 62.4, 60.9 | 58.9, 57.6, 56.7 | 13 |

That is about 1 µs less for an edit, where 2.3 were wanted. Filed history alone, under the old rule for checkpoints, wrote 320 bytes in one run; it also made checkpoints rarer, since its bytes weigh less.
By calculation the 264 are 100 of zones, 70 of history, 35 of effects, and the log and the tickets.

We feared that a small island would lose updates a second to its earlier checkpoints. In seven runs each of `bench/interfaces --tests updates --names 20000`, in turn on four busy cores, one zone took 26,000 to 45,000 before and 33,000 to 51,000 after.
Ten zones took 30,000 to 55,000, and 32,000 to 44,000. That shows no difference. Checkpoints used 0.66 to 0.83 s of CPU before, and 0.72 to 0.75 after.

## Memory

A gateway peaked at 485 MiB in one drain that was sampled every 5 s.

| MiB | before the drain | at the peak, 20 s into it | later in it |
|---|---|---|---|
| zone tables | 142 | 240 | 206 |
| libraries and the start-up cache | 96 | 97 | 97 |
| heap | 54 | 62 | 64 to 70 |
| RocksDB, the compilers and the rest | 39 | 62 | 54 to 77 |
| compiled code | 13 | 18 | 20 |

About 175 MiB of the tables are in use. The rest are shards that wait for the collector, and gaps between them. Less spare room means more repacking, and so more shards that wait.
A smaller young generation was [turned down before](jvm.md) for its pauses. What would reach 450 is freeing a shard when its last view goes, by counting references.
That was not built: tables are read unchecked, so a miscount would be a wrong answer.

## Edits over many zones

The [ceilings](serial-ceilings.md) had made an edit that is alone in its zone about a fifth dearer. A sixth of the state loop's time was one read from RocksDB for each zone of a command.
The store's handle now keeps such rows until they are written. It sees every write, so no writer has to remember the cache.

| 100,000 edits over 20,000 zones; the mean of the last three of five calls, in three runs in turn | µs on the state loop |
|---|---|
| with filed history alone | 43.5, 42.8, 37.4 |
| with the cache, and the changes of the last section | 32.1, 33.8, 34.6 |

The largest part that is left, a fifth, is a feed writing each zone's cursor at the end of each stretch of effects.
