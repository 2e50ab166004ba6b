# A checkpoint costs what changed

## The problem

At 20 million names and 2 Mbit/s, every gateway rewrote its 1.5 GB about twice a minute: about 1,000 bytes for an edit of 45. A gateway that was killed needed 15 to 17 s to answer from its own table on separate machines, over half of it to redo effects.
The two pulled against each other. Rarer checkpoints wrote less, and left more to redo.

There were two causes.

- **A slow drain passed for a lull.** Quiet meant under a 36th of the usual work in 2 s, and the usual work grew with the zone. So under 4.6 MB/s of effects was quiet. A checkpoint then came at a quarter of the usual work, and cancelled the rest between checkpoints.
- **The delta never applied.** It counted a repacked shard whole, since packing drops the versions of its entries. Edits fall on every shard, so a quarter of them were repacked after edits to 3% of the names.

## A lull

Quiet is now under a millisecond of redoing, whatever the size, for five times the usual work and at least 2 s. A thin link delivers a segment every few seconds, and with a fixed 2 s the gaps between those would be lulls. A lull keeps the rest.

## Where the changed entries come from

| option | verdict |
|---|---|
| Link the effects' files into the checkpoint, and write only bases | It would write the least. But effects are unsynced and may have gaps, their patches cannot be applied twice, and they come in no order. Backups, twins and refills would all inherit that. Not built. |
| Keep the written entries on the heap until the next checkpoint | 20 to 60 MB that live just long enough to be promoted, with every repeat of a busy name. Not built. |
| Have packing keep recent entries as appended ones, with their versions | No heap at all, but 12 bytes each, and a change to the hottest copy loop. Not built. |
| **A bit for each slot** | Chosen. Compaction leaves entries in their slots, so the bits carry over. A new index finds each changed name again, and appends the deletions that it would have dropped. It takes 4 MB at 20 million names. |

A save writes the present entry of each marked slot, so a mark too many does no harm. Each shard also says since which version its marks are complete. If that is not far enough back, as after a save that failed, its range is written whole.
So no rule about the order of saves is needed. We had first meant one mark of progress for the table, raised when a save ends. A shard that is repacked during the first save would then have been unknown, and in a drain every save would have been whole.

A draft overwrites entries in place, which used to make the first checkpoint after a return a whole one. It now sets the same bits.

## The files

| option | verdict |
|---|---|
| A file for each range and checkpoint | Nothing dead is ever kept. But it is up to a thousand files to sync, link and copy. Not built. |
| Whole shards in a delta, for those that have forgotten their changes | A loader splits shards at other moments than the writer did, so they would not fit. The range is renewed instead. |
| **One file of changes for each checkpoint, with a piece for each range** | Chosen. A file stays until its last range is renewed, so about half of the changes on disk are dead. A file under a 128th of the zone is copied into the next, so a trickle leaves one. |

Ranges are renewed, the most outdated first, while the changes that a load must apply pass a share of the zone. A limit for each range would have renewed them all at once, as edits fall evenly.

These are from `CheckpointBenchmark`: 2 million names, 112 MB, and 3 million edits spread evenly. A save every 400,000 edits is about what a gateway does at this size, and one every 50,000 is in the proportion of ten times the size.
Each is one run on a crowded machine, so the times are rough.

| design | edits between saves | bytes an edit | ns an edit to save | MB at the end | a cold load, s |
|---|---|---|---|---|---|
| before, at its own pace | 1,500,000 | 77 | 259 | 112 | 0.61 |
| before | 400,000 | 290 | 305 | 112 | 0.60 |
| a third | 400,000 | 70 | 236, 244 | 229 | 0.97, 1.06 |
| a third | 50,000 | 100 | 657 | 183 | 1.06 |
| **a quarter** | 400,000 | 77 | 392 | 179 | 0.77 |
| **a quarter** | 50,000 | 119 | 631 | 167 | 0.83 |

A quarter won, since every refill and backup pays for the size. The edits themselves took 1.4 to 1.7 µs in all rows, with no difference beyond the noise.
**The price** is a checkpoint of up to 1.6 times the zone after a drain, where it was at most 1.25.

## How often, and when

A checkpoint was due at 0.6 of all the zones' size. A large zone now counts for a 32nd, which is about what searching its slots costs. That is 17 MB of effects at 2 million names and 25 MB at 20 million, where it was 333.
Each member takes its own share of that, from a half to the whole, by its place among the voters. A fixed offset would have needed a count of work that all members share, and each starts its own.

The end of a checkpoint used to reach the schedule before the checkpoint was published. The next could then build on the one before. That had only cost a link, and would now have cost the whole zone.

## Loading

Ranges load side by side. Each takes one stretch of memory, since threads that allocate shard by shard would all fault on the same huge page. That was reasoned, and not timed apart. A zone with a shard of over 1 MiB loads on one thread, as such shards pass through the heap.

A million edits of effects took the state loop 0.4 to 0.5 s for the store, 0.65 to 1.15 for the zones and 0.13 to keep them, and then 0.45 to 0.65 to reload the machine. A draft's zones are now redone on another thread.
That took the loop's CPU in a return from 1.5 and 1.3 s to 0.9 and 0.7, and a gateway's own effects from 0.72 and 0.33 s to 0.44 and 0.28. **Whole returns were no quicker** in those runs, in which four processes shared four crowded cores.
A peer's effects come one megabyte at a time, which takes about as long as redoing them. That is the next thing to mend.

## The audit

A new leader checked every zone against its digest at once. At 20 million names that took most of a core for 13 s, and its view kept each shard that the drain replaced: 600 MiB.
It now holds the shards alone, and lets each go once it is read. That alone would still keep half as much, so it also waits until edits have written under 1 MiB in 20 s.
An island may never be that calm, so it waits at most 50 µs for each name, which is nearly twice a drain of 1.5 edits a name at 2 Mbit/s.

## Tests

`ZoneRangesTest` loads every save and compares it, while saves fail, go uncounted or run beside edits, revisions are dropped and files are damaged. `LargeZoneOf06IT` opens a base and a delta that 0.6 wrote.
Half of the simulation's federations treat zones of 1 or of 10 names as large, so its crashes, refills, restores and salvages meet these files. Those zones have one range each.

On real processes, a lone gateway and an island of three took about 2 and 2.6 million edits to 500,000 names. Between them they were killed 23 times: 16 with a byte of a zone's file flipped, and 5 with the disk emptied and a second kill soon after the start. Every gateway's export then equalled the model.

## On whole gateways

`bench/come-back --seed 61 --misses 0` wrote 171 bytes for an edit with a third, and 153 to 195 with a quarter, against 229 in one run before. Every answer was right. The machine was too crowded for its times to mean anything.

## At ten times the size

`bench/ten-times-day --seed 41 --link-rate 4e6 --load-only` ran once on c257fcb5, on an idle machine of 32 cores. It passed for the first time. No answer was wrong, and tickets were not read. That commit has many other changes, so the first row is not this one's gain alone.

| | target | [before](ten-times.md#the-whole-day-on-one-machine) | c257fcb5 |
|---|---|---|---|
| late in the worst 10 s | 1% | no verdict | 0.23% |
| bytes for an edit, at 4 Mbit/s | 250 | 508 | 250 |
| peak MiB | 2,200 | 2,750 to 2,900 | **2,378 to 2,583** |
| a killed gateway's own table, s | 5 | 4.8 | **8.8** |
| an empty one's, s | 6.9 | 12.3 | **21.6** |

**Both returns are slower than in that earlier run,** where we had expected them to be quicker. The two are not alike: the earlier build passed only 1,000 lookups a second to its peers. This one passed all, for 7 and 12 s of its four cores' time.
But part of it is this design's own.

| step, s from the start | killed | emptied |
|---|---|---|
| it counts in the fence | 1.7 | 14.3, after a copy of 11.9 s that had taken 6.9 |
| loaded | 4.2 | 17.3 |
| its own effects | 5.2 | 17.3 |
| a peer's effects | 8.7 | 21.5 |

Its own effects now take a second. But a load applies up to a quarter of the zone as changes, and took 3.2 to 4.5 s of CPU on threads that ranked below the lookups. The copy is larger by those changes, and is paced.
The loaders have since been given the state loop's priority, and the zones' effects a thread of their own. **Neither has been run at this size,** and nor has the stock 2 Mbit/s.

Next to try: pass fewer lookups on while the cores are short; keep two requests for effects under way; and leave the dead pieces out of a copy.

An independent check made 1.95 million edits with 12 faults, and a backup and a restore. Every export equalled its model.
