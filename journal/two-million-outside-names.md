# Two million outside names

**The problem.** A settlement depends on about two million outside names. A resolver allowed 100,000 by default. Those took 63 MB of the leader's heap, which would have been 1.3 GB. And 32 queries at once, at 50 ms each, give 640 a second, which the idle names alone use up.

## What was on the heap

| what | where | now |
|---|---|---|
| a mirror of each name's row | every gateway | read from the store |
| the order in which names give way | every gateway | a stored index, and 64 counts |
| the next look, the use and the last confirmation, in five collections | the leader | one row off the heap, of about 110 bytes with the name |

## The order of giving way

| option | verdict |
|---|---|
| Keep only the counts, and let the leader scan for victims. | No index to write. But a pass over two million rows takes far longer than a flood needs to add the next ten thousand names. |
| Pick the oldest of a sample. | It fails in the same way while junk is a small share of the names. |
| A stored index. | Chosen. One more write for each name that comes or goes. Older data has none, so the first trims build it. |

## The leader's notes

| option | verdict |
|---|---|
| Sweep idle names with a cursor, and keep notes only for those in use. | No memory for idle names. But it changes every rule of pacing, and a list that is being fetched, or that all fails, still needs its queue. |
| Keep the timetable in the replicated store. | Each look would be a log entry, though it found no change. |
| The same rules, on a hash table and binary heaps off the heap. | Chosen. `OutsideTest` passed unchanged. |

A new leader takes names over 2,000 a tick, where it used to read them all in one step on the state loop. It confirms nothing for the zone until it has read them all.

## Preloads are not uses

Every new name counted as just used. Two million preloaded names would then have followed their TTLs for hours, ahead of the few thousand that hosts read. So a name that comes by an order, or along with another, begins idle. Its first use is reported within seconds, and causes a look.

A name that was only asked for again, after a restore or a change of source, still counted as used. That would have put all two million on their TTLs for hours. It no longer does (`OutsideTest.askingForAHeldNameAgainIsNoUseOfIt`).

`Usage` had four million bits. With 200,000 names used a day, collisions would have renewed five in six idle names before they expired. It now has 32 bits for each held name. Probes that no look awaits had queues without a bound, which now end at 10,000 names.

## The run

`bench/outside-names --link-rate 2e7 --resolver "--queries-at-once 128 --types A,AAAA"`, once, with one gateway for each island and Unbound, all on four cores of a busy machine. The default 14 types would take seven times the queries. It ran before [replies were packed](upkeep.md).

| two million names | time | Earth's CPU | local lookups meanwhile, p99 |
|---|---|---|---|
| preloading and fetching | 16 minutes | 1,033 s, after the preload's first three minutes | 8 ms |
| refreshing all, of which 20,000 had changed | 6 minutes | 544 s | 7 ms |

Earth's gateway peaked at 794 MiB, and Tharsis's at 579. All of 2,000 sampled answers were right. While the requests came in, Earth's state loop was the limit, and a quarter of its time was CBOR. A real resolver's 50 ms would be the limit long before that.

## What a second reading found

The table, the heaps, the stored counts and the taking over by a new leader were read for wrong dates and for state that differs after a restart. None was found. But the notes were freed only by a collection of the whole heap, which a gateway with a steady heap never starts. Each `resolver add`, or lead that was lost and won again, would have added 240 MB at two million names. A fetcher that ends with many names now asks for that collection.

## With aliases and mail

Addresses alone understate the memory, and bring no related names. The benchmark now lists 1.08 million hosts, aliases and mail domains, each with data of its own, which bring two million names. Knot plays the resolver. One run, of `bench/outside-names --link-rate 2e7` at 6dca467d with four types, on four cores that other work shared:

| two million names | time | CPU at Earth; Tharsis | local lookups meanwhile: p99; over 50 ms | on the link, down; up |
|---|---|---|---|---|
| preloading and fetching | 21 minutes | 1,462 s; 415 s | 8.9 ms; none | 143 MB; 59 MB |
| refreshing all, after 10,800 had changed | 9.5 minutes | 665 s; 29 s | 8.5 ms; none | 2.7 MB; 0.4 MB |

Earth's gateway peaked at 928 MiB, and Tharsis's at 786. All that 4,000 sampled names bring was right and fresh. About 350 MiB of each is the same with no names, the zone's table takes about 170 bytes a name, and the leader's notes 120.

By arithmetic, the default 14 types add 30 MiB, so the margin under 1 GiB is thin. Times of six bytes and smaller counters in the notes would save 28 MiB, and were not built. A restart or a change of leader was not run at this size.
