# A gateway that comes back

## The problem

Until a gateway is back its island has no spare. On 276fc31, after 15 s away in a drain under 20,000 lookups a second, that took 7 to 19 s. The node replayed
its log in cold code while it raced a fetch of the leader's whole checkpoint, so the cost followed the size of all the state. A start also read every file twice, and one edit
made the next checkpoint rewrite its whole zone.

## What to send

| design | built | verdict |
|---|---|---|
| plain replay | it remains, for gaps and format 1 | A warm node spends a fifth of a core on the drain, so 15 s of it are 3 s warm, and several times that cold. |
| fetch the checkpoint, racing the replay | 276fc31 | The "before" below. It grows with the state, and the leader must first write one. |
| files of shards, named by their contents | no | 15 s of the drain write about 400 entries to each of 1,024 shards, so every file changes; 3,600 scattered edits already touch 97%. And two nodes' RocksDB files never match, so the whole store would still be fetched. |
| **effects** | 5eafe84 | Logical writes are the same on every node, whatever its files are like, and their size follows only what was missed. |

Effects need no sync, no install and no restart of Raft, since the node also receives the log: they only move its state along entries that are committed. So they can be
lost or damaged at no risk. A stretch may end anywhere, because stores are equal at any position once the subjects have flushed, which checkpoints already relied on.
The same files serve the node's own start, so the time between checkpoints can grow. The race is gone: a node either redoes effects or, if they outweigh the checkpoint, fetches that.

On disk a large zone is a base and one cumulative delta. The delta is read off the table, as the repacked shards and the entries newer than the base, so nothing is kept for it in memory.
It makes a checkpoint under light edits nearly free. In a drain shards are repacked too quickly, and the base is still rewritten.

## The first version gained almost nothing

One run each on eight processors of a busy machine, in seconds from the start to the first answer:

| | idle | flood, 15 s away | drain, 15 s | drain, 5 s | whole island | bytes written for an edit |
|---|---|---|---|---|---|---|
| 276fc31 | 1.4 | 6.4 | 10.0 | 6.1 | 3.2 | |
| 276fc31 again | 1.4 | 5.5 | 7.1 | 4.5 | 2.6 | 1,728 |
| effects (5eafe84) | 1.6 | 5.7 | 7.1 | 10.2 | 4.9 | |
| and the first five rows below (9895856) | 1.1 | 2.8 | 9.5 | 3.1 | 3.4 | 761 |
| and the sixth (c0afff0) | 1.4 | 3.8 | 8.8 | 2.9 | 3.1 | 756 |
| and the last, on a calmer machine | 0.9 | 3.0 | 4.2 | 3.2 | 2.2 | 1,606 |

We had guessed 0.5 µs for an entry and 8 ns for a byte. A new process took 2.3 µs and 18 to 50 ns.

| cause | change | measured |
|---|---|---|
| Native memory is slow to read until C2 has compiled the loop, and the launcher delays C2 tenfold. | low thresholds for four classes | the zones' part of 92 MB: 1.18 s to 0.75 |
| A checkpoint saved shards tight, so the first edits after a load copied them all. | A busy shard keeps its room. | copying had been 40% of that part |
| Fresh memory costs 1 to 4 ms a MB on these virtual machines, so a load was mostly page faults. | map the base | 20 million names: 0.81, 1.64 and 1.76 s of CPU, to 0.30 to 0.33 |
| Small writes went through a hash map and a sort. | one RocksDB batch for a stretch | 540,000 writes: 1.7 to 1.9 s of CPU, to 0.8 |
| A node trimmed effects that its own checkpoint lacked, and rested 5 s before writing one. | It keeps them, and rests under a second. | the 10.2 s above |
| Every subject reloaded after each megabyte. | The raft loop gathers while the state loop redoes (c0afff0). | reloading had been a third of redoing |
| Effects were counted by their bytes, but tickets are many small writes. The drain that answered a flood came with no checkpoint since the founding, and cost more to redo than to fetch. | Each write counts for 160 bytes more. | 8.8 s to 4.2. It gave back all the saving in bytes written, and we chose the time. |

A mapping is checked whole at the start, and each shard again as it is copied into memory. Checking at first touch would be flat in the size, but it puts a test in every lookup, and under load all
shards are touched within a second anyway. The mapping is temporary because an evicted page would come back slowly and unchecked. It has [since been dropped](damaged-files.md).

## What stops it now

CPU. A return in the drain, on two cores, in ms by thread at the first answer:

| | `state` | C2 | C1 | the main thread | `dns`, refusing | `peer-in` | `raft` |
|---|---|---|---|---|---|---|---|
| idle, 1.4 s | 376 | 166 | 337 | 478 | 35 | 140 | 189 |
| started at once in the drain, 3.4 s | 1,748 | 916 | 737 | 614 | 504 | 513 | 246 |

Two thirds of the drain's effects are history, which lookups do not need. Answering from the zones before the store has caught up was not built: the node would have to
follow the leader entry by entry on effects, since the state machine cannot run without its store. Nor was passing lookups to a peer from the first second, which would meet the target's
words and give the island no spare.

## Peak memory in a drain

Shards filled up in an order unrelated to their addresses, so the gaps that they left were too small for their larger successors. One table of 2 million names, 28,000 rewrites
a second for a minute, in MiB at the peak from 201 before:

| room rises with the address | a busy shard's room | old blocks before a collection | peak |
|---|---|---|---|
| no | a third | a quarter | 380 |
| yes | a third | a quarter | 357, 359 |
| yes | a third | an eighth | 338, 343 |
| no | a fifth | an eighth | 335, 348 |
| yes | a fifth | an eighth | 318, 334 |

We took yes, a quarter and an eighth, since less room makes a returning node copy shards sooner. Whole gateways in `bench/come-back`, after its flood, still peak at
498 to 606 MiB against a target of 450; 276fc31 had 535 to 692.

## Not done

- Any run with 10 million tickets, or with edits scattered over 20 million names. On separate machines, tickets and updates were not checked.
- An ordered index of names. It can be one more file beside a base, and be kept up from the same written entries.
- Less CPU for an applied edit. Noting effects adds two copies and a write.
