# Tickets in pages

## The problem

Misses fail first on the worst day. A ticket took about 25 writes to RocksDB in its life, most at random keys. Issuing cost each gateway about 105 µs at the peak,
and answering 115 µs and 3,300 bytes with a million open. The targets were 25 µs for each, and 400 bytes. **All three were missed**, though answering now costs a half to a third.

A profile of two survivors at 4,500 misses a second gave, in µs a miss: the journals' rounds 42, `state` 28, and compactions and flushes 16. Forecasts were 7.8 of the rounds.
Answering took 76 µs of `state`. A seek for the name's waiters was 28 of that, and two reads of its request 17.

[Later work](life-of-a-miss.md) changed the sizes given here, and mended the memory and the cost of a zone's change.

## Two designs

Both began with [shared forecasts](#what-each-change-gained) (`e85ad284`).

**Flat rows, indexed later** (`7b259ea3`, which lost). A command's tickets are one row, with tables in memory. They get the old rows once 262,144 have gathered, or before any is answered.
It passes the tickets' unit tests, and was not simulated. It only defers the work, and a restart must rebuild its tables.

**Indexed logs** (chosen; [the manual](../src/main/java/interisland/ticket/package-info.java)). Tickets and outstanding names are appended 64 to a page. Their index is 8 bytes a hash, merged in bulk. Nothing is deferred.

| not built | why |
|---|---|
| An index in each node's own files, derived from the pages | It needs no determinism, but a refilled node must rebuild it before it applies anything. |
| Whole rows in sorted runs of our own | By arithmetic it writes as much as RocksDB with tiered compaction. |
| Requests in the order of their names | Every table would be read in order, but hosts would no longer take turns, and `expected_at` would be wrong. |
| Pages that are rewritten in place | A shared name's waiters lie in many pages, so each answer would write 3 KiB. |

### Measured

Three rounds in turn on a 32-core guest, with five labs side by side. The host withheld CPU in the older builds' first round, where two of these did not finish.
The chosen build also has later work on other subjects. CPU is the whole process's, in µs a ticket.

| one gateway, 500,000 distinct names from ten addresses | flat rows | indexed logs |
|---|---|---|
| issuing, µs | 81, 74 | 63, 70, 71 |
| bytes | 1,105, 1,115 | 755, 702, 741 |
| answering, µs | 175, 168 | 55, 50, 52 |
| bytes | 3,369, 3,409 | 989, 1,028, 1,027 |

| three gateways, `--scale 0.1 --seed 77` | before (`282d7700`) | indexed logs |
|---|---|---|
| `bench/misses --rate 1000 --misses 4500 --seconds 22`, the leader dead: threads that carry misses, µs | 132, 68, 67 | 55, 53, 57 |
| MB written a second | 6.9, 7.2, 7.4 | 4.0, 4.0, 3.9 |
| p99, ms | 434, 46, 44 | 41, 41, 44 |
| p99 with all three up | 25, 31, 28 | 36, 28, **98** |
| `bench/answers --tickets 250000 --rate 15000`: tickets given, thousands | 219, 234 | **188**, 234, **195** |
| issuing, µs | 164, 137 | **185**, 117, **174** |
| of which `state` | 38, 25 | **63**, 33, **55** |
| answering, µs | 219, 195 | 110, 96, 117 |
| bytes | 2,493, 2,335 | 978, 1,024, 1,172 |

Answering costs a half to a third. Issuing gains about a fifth at 4,500 a second, mostly in compaction and checkpoints.
The generator fell behind in all six runs of `bench/misses`, so their latencies show nothing, though each gave about 265,000 tickets.
A flood on gateways that have just started showed no gain in issuing, and two runs were worse. The new bound on waiting refuses more there, but we have not explained the cost of `state`.
A tenth of the tickets of `bench/answers` were read, and all were right.

`answering_tickets_writes_kilobytes_each` met its limits in three runs of three. Ten times the tickets wrote 1.26, 1.05 and 1.16 times as much each, and answering took 1.42, 0.96 and 1.05 times as long as issuing.

## What each change gained

These are single runs with a profiler attached, on a shared guest at a load of 30 to 70, so only large steps count. One gateway answers distinct names from ten addresses. A lone gateway writes each checkpoint twice.
Others' work on the store was merged between the first two rows.

| build | tickets | answering: process, µs | `state`, µs | bytes | its own part of the profile, µs |
|---|---|---|---|---|---|
| `18f08f70` | 300,000 | 127 | 79 | 2,153 | |
| tickets in logs, queues in pages | 300,000 | 99 | 66 | 1,430 | waking tickets 39 to 21; compaction 14 to 2 |
| a page tells where its records are; an exact cache of requests | 1,000,000 | 83 | 53 | 1,511 | finding waiters 15 to 3; the second read of a request 9 to 1 |
| outstanding names in a log | 600,000 | 58 | 32 | 1,009 | reading requests, to send and to answer, 22 to 3.5 |

Shared forecasts were not timed alone. Forecasts were 2.7 µs in a later profile, of another load. A cache of the names that were lately asked for replaced the read of the store.
New names share a forecast for 250 ms, if their places in the queue differ by under a 32nd.

## Wrong guesses

- **That a small index would be cheap to read.** A bucket took 13 µs: 5 for its place in RocksDB, and 7 to open and read its file. That was most of the seek that it replaced.
  The gain came from not reading it. Replies follow the order of requests, so a page that was read names the next 63 tickets. A run's filter also notes each hash that occurs twice,
  which proves that a name has no other waiter there.
- **That the requests' rows could stay.** They cost little in issuing, but were two fifths of `state` in answering.
- **That four bits in one word make a good enough filter.** With about ten runs, false hits cost 1 to 1.5 µs for each search. A hash now sets three bits in each of two words. That was not timed apart.

## What it costs

- **A name that many hosts await.** The old rows kept its waiters together, and now each is in another page. With ten waiters a name and 200,000 tickets, `state` took 45 µs to answer one, against 33.
  RocksDB's threads took 0.4 against 7.6, the process 78 against 69, and the bytes were 383 against 800. That is one run each. Pages have since been made cheaper to parse, which was not timed.
- **A change to a whole zone reads all waiting tickets.** Adding, removing, replacing, hiding or moving a zone queues a pass, as does the end of its withholding. An ordinary delta, seal or heartbeat does not.
- **Disk.** Pages are not compressed. A ticket with its request took about 170 bytes of the store, against 77.
- **Memory.** Filters take up to 2.5 bytes for each hash, and the cache of requests up to 12 MiB.

## Ten million

One run of one gateway, on the shared guest at a load of 60 to 150, with ten million distinct names. All were answered; the answers were not read. The old build was not run at this size.

| | 600,000 | 10,000,000 |
|---|---|---|
| issuing: `state`, µs | 17 | 17 |
| answering: process, µs | 58 | 52 |
| `state`, and RocksDB's threads | 32 and 2.4 | 31 and 9 |
| bytes written for an answer | 1,009 | **1,677** |
| peak memory after issuing, MiB | 423 | **782** |

CPU stays level, but the bytes do not: compaction grows from 73 to 315, and checkpoints from 367 to 777. The held names' rows are the only random ones left in this load.
A few minutes later the live heap was about 60 MB, of which the filters and caches were 38, but 310 MiB were committed. We did not find what made the heap grow, nor the rest of the difference.

A `zone add` with ten million open cost `state` about 6 s, in slices. The converter took 43 s for ten million pending tickets and 36 s for as many outstanding names (`TicketsStepBenchmark`).
A switch converts twice, and updates and new tickets wait during the second time.

## What is left

| part | µs | what would remove it |
|---|---|---|
| issuing: the reply's own way through the kernel | 4 to 10 | nothing, on sockets |
| issuing: the journals' sync and messages, at 4,500 a second | about 12 | only fewer rounds, and [their pause cannot grow](cost-of-a-miss.md#what-is-left) |
| issuing: a row for the address's count | 2 | counts in pages too |
| answering: the row of the held name, with the write-ahead log that each checkpoint copies | about 6 | keeping the time of last use in the zone's table |
| answering: the link and the log | 8 | larger replies |
| both: the compilers and the collector | 10 to 15 | they fall as a run gets longer |
