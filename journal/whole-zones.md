# Whole zones, beside Knot

## The problem

An independent check timed every feature beside Knot. Signed zones were the worst: over ten times Knot's time to add one, to take it by AXFR or to copy it to another island.
**One of the six gaps below is closed.** The others are narrower, or as they were. [moving-whole-zones](moving-whole-zones.md) goes on from here.

## What the profiles showed

These are seconds of CPU in flight recordings, without the compilers, for a signed zone of 200,000 names. Each is one run on a busy machine.

| cause | mend | before | after |
|---|---|---|---|
| zstd searched signatures at level 16 | Record data that level 1 cannot halve stays at level 1. On such data level 16 saved 0.1 to 0.6%, in 50 times the time. | 5.5 | 0.2 |
| a record was checked by printing it, dates and base 64 included | A field has a check that makes no text. | 1.0 | 0.3 |
| zones that are only passed on were indexed for proofs | `finishForReading` | 0.5 in the command | 0 |
| an upload came in the order of the hashes, so shards would not split evenly | Shards are sent in a shuffled order. | 0.8 | 0.3 |
| the library's parser of dates | arithmetic | 0.5 | 0.07 |
| **`zone add`: the gateway, and the command** | | 12.7, 4.4 | 5.5, 2.8 |
| **AXFR in: the gateway** | | 12.5 | 6.0 |

An AXFR out and a digest sorted each shard's names and looked each up again. They now read the shard once. `restore`, `salvage`, `backup` and `init` ran without the optimising compiler.

A burst of changes to held names was slow for two reasons. A commit marked 500 names, and stored the rest as ranges to seek a second time. Then the origin swept every held name, though the burst had ended.
A commit now marks one name for each that it changes, reading before it writes, and a sweep begins only while the zone still changes.

## Where they stand

Times Knot's figure in the same run, by the check's own scripts, once each. The load average was near 100 on 32 cores, which costs our many threads more than Knot's one, so the first two rows are too high by an unknown amount.

| | target | before | after |
|---|---|---|---|
| `zone add`; AXFR in | 4 | 14.9; 15.2 | 9.8 and 10.5; 9.0 and 6.7 |
| a first copy's time | 5 | over 10 | 11.3 |
| the origin's writes for it, times the AXFR | 4 | about 10 | 9.1 |
| writes for a re-signing | 3 | about 10 | 8.9 |
| CPU for an AXFR out | 2 | about 4 | 2.8 |
| restoring 100,000 zones, times `form` | 1.5 | 3 to 5 | 1.6 |
| changes to 600,000 held names, times a whole replica's | 2.5 | 6.7 | **1.8** |

## What failed

**Four messages of a transfer at a time** (reverted before 32f70287) gave 2.4 times Knot's CPU. But a revoked key then got three more messages, and a test says that it gets none.

**Filing a copy's parts and the bulk outbox,** as history is filed, cut the origin's writes from 496 MB to 425. That was two lines without the converter's step, and was not kept.

## What is left

A copy of 30 MB passes through the log's write-ahead file, its tables, the effects, the stored parts and the outbox. A lone gateway then writes each checkpointed file twice.
A re-signing's history holds the old signatures once and the new ones twice, again with a second copy. Neither comes near its target while large values pass through the log.

A zone is built once to check it and again from the log, and by `zone add` a third time. A subscriber starts to build a copy only when all of it has come, as its seal is at the end.
Nothing was done for a set that grows one record at a time, or for dropping and listing millions of held names.
