# A drain's peak memory, its writes and a whole island's restart

## The problem

Three figures seemed to have got worse, and [none had been traced](returning-in-a-draft.md#against-c1116320). Only the first turned out to have a cause that we could mend.
All runs are at full size and 20,000 lookups a second, on ten cores of a busy machine, so their times are rough. None gave a wrong answer.

## Memory

We read each gateway's `smaps` twice a second, beside the collector's log, the JVM's native memory tracking and the tables' own counts. This is one survivor of a worst day.

| MiB | before the drain | 35 s into it | at the peak, just after it |
|---|---|---|---|
| shards in use | 143 | 176 | 240, with the next two rows |
| shards that await a collection | 2 | 0 to 25 | |
| gaps in the tables' huge pages | 3 | 40 to 15 | |
| mapped files: the start-up cache 64, the JVM 19, RocksDB 12 | 102 | 102 | 102 |
| heap, of which 40 are young | 69 | 76 | 79 |
| compiled code | 18 | 22 | 22 |
| malloc and the rest | 41 | 62 | 64 |
| all | 378 | 478 | 508 |

Of the 62, the JVM tracks about 40: records of code 10, metaspace 9, buffers 6, stacks 5 and the collector 5. We take the rest to be RocksDB's. The compiler's arenas add up to 26 for a few seconds.
A heap dump in that drain showed nothing that kept an old version of a zone. **Five days peaked at 502 to 526 MiB, so the target of 450 is still missed, and nothing below changes that figure.**

`bench/come-back` peaked far higher, for two reasons.

**The warm-up kept the zone that it had sampled (87e4d6d8).** A parameter held that version for the 20 s of the [mock drains](warming-up.md). On the worst day they end before the backlog comes. Here the clock skips to the contact, so both run together,
and every replaced shard stayed. The tables took 382 MiB, and fell by 100 within two seconds of the warm-up's end. The zone is now held only while its names are copied.
If that falls in the drain's first seconds, when every shard fills, the tables still spread over up to 278 MiB for 20 s.

**The leader copied each answer of effects up to four times (e0322c2b).** A stretch of the drain is about 2 MB. G1 puts such arrays outside the young generation, and while it marks or packs they start no collection. So the heap grew by all that were made between two.
They are now read into one buffer, which is dropped after the last answer. If the asker dies first, those few MB stay until the next return. The copy in the message is left.

| `bench/come-back --misses 0 --away 15 15`, peak MiB, in the order run | seed | the leader | its heap | the follower that stays up |
|---|---|---|---|---|
| 2b753e8a | 41 | 694 | 129 | 650 |
| the first change | 41 | 581 | 120 | 543 |
| both | 41 | 552 | 129 | 505 |
| 2b753e8a; the generator fell behind | 6217 | 654 | 151 | 640 |
| both | 6217 | 533 | 105 | 513 |

c1116320 had 489 to 603. The first change is nearly all of the gain. **The second's own gain is not shown:** the leader's heap reached 105 and 129 MiB with it, and 120 to 156 in four runs without, one of them the second trial below.

| also tried | result |
|---|---|
| letting the zone go only once the whole mock backlog is built | 91 MiB of shards still waited, as building takes 2 s |
| answers of 256 KiB in place of 1 MiB | 580 and 516. We had guessed a stretch to be 0.65 MB, and an answer has at least one. |
| tidying from the highest address, with an early first collection (e19de6b9) | Tidying still added 14 to 18 MiB, against 18. Days peaked at 523 and 502, against 510 and 504. |

Counting references to views would save the 25 that wait, and some of the gaps. It would no longer reach 450 alone.

## Disk

One day wrote 271 bytes for an edit, where three had written 213. We followed every file of a survivor from the kill to the drain's end, which is the time that the benchmark meters. With seed 41 it holds 2.47 million edits.

| kind | MB | bytes an edit |
|---|---|---|
| the large zone, in two checkpoints | 292 | 118 |
| history | 185 | 75 |
| effects | 106 | 43 |
| the log | 20 | 8 |
| small zones and the store | 12 | 5 |
| not traced | 51 | 21 |
| all | 666 | 270 |

**The difference is one checkpoint, of 60 bytes an edit.** One is due about every 24 s, and the drain takes 50. With seed 41 the second began just before the end, and three days gave 268 to 270.
With seed 6217 it began just after, and the same build gave 200. So nothing got worse, but 213 flattered us: by calculation a long drain writes about 250, which is level with the target.

## A whole island's restart

We suspected `Applier.IDLE_DRAFT_MS`, the second for which a draft waits if no peer gives it effects. It is not the cause. In the ten restarts whose logs we read, a leader had been chosen before any gateway had redone its own effects.

| the first gateway to answer, in one restart | seconds from its start |
|---|---|
| the checkpoint is loaded | 1.57 |
| a leader is chosen | 1.79 |
| its own effects are redone | 2.12 |
| the state is loaded | 2.46 |
| it has applied the last entries from the log, and answers | 3.01 |

Own effects took 0.2 to 1.8 s, by the time since the last checkpoint. Checkpoints are [now rarer](cost-of-an-edit.md#how-often-the-zone-is-written-67815fab), which is the likely cause of what difference there is.
But the spread is larger than it. `bench/come-back` gave 2.4, 2.5, 2.5, 2.6, 3.0 and 3.5 s. Restarts in a row, early in a drain, took 2.2, 2.4, 4.1 and 4.3 s on c1116320, and 2.7, 3.2, 3.2 and 4.1 on this build. Those were not run in turn.

In both builds the thread that refuses lookups uses as much CPU meanwhile as the state loop, 1 to 2 s. Making it gather for the longest gap after a refusal (4b7f7d21) gave 1.9, 3.0, 3.8 and 2.7 s,
in turn with 3.2, 2.7, 4.1 and 3.2. That is within the spread, so it was taken out. An idle machine might show a gain.
