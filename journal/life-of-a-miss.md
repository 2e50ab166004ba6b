# The life of a miss, thread by thread

## The problem

With [tickets in pages](tickets-in-pages.md), issuing still cost each gateway 55 µs, and answering about 100 µs and 1,000 bytes. The targets were 25 µs for each, and 400 bytes.
Ten million open tickets took a gateway to 782 MiB for no known reason, and adding a zone then cost 6 s of the state loop.

**All three targets are still missed.** Issuing costs a tenth to a fifth less, and answering about a third less. The memory and the zone's cost are mended.

## What the profiles showed

We profiled CPU and allocation on every thread, in `bench/answers` and in a worst day at 150,000 lookups a second. The guest was shared, at a load of 35 to 150, so only large steps count.

- **A retry cost more than a ticket.** A host that waits 20 ms asks a second gateway, and both fold the ticket. The second fold found it through the index on disk, at 10 µs a bucket. So a gateway that fell behind got more work.
- **Forecasts were made for each miss,** but for new names. On the worst day most names are already requested.
- **A ticket allocated 10 kB** in issuing, and 12 kB in answering. Each young collection stops all lookups.
- **The ticket loop took three locks that the state loop holds** while it merges runs or reads files.
- **The journals' round takes 780 µs on each survivor,** 75 times a second, whatever the rate. Two synced writes are 300 of that, TLS and its sockets 290, and our own cold code 190.
- The origin takes about 40 µs a name, of which 19 are in `state`, and half of those in its subscription's rows. We left it alone.

## What each change gained

Each row is that change's own part of the profile, in µs a ticket on each gateway, from one run before and one after. The first run was overloaded, and so had more retries.

| change | before | after |
|---|---|---|
| The newest 32,768 records are indexed in memory, not 4,096, and value files stay open: finding a folded ticket's repeat | 15.3 | 1.9 |
| The same, with four times the cache of neighbours: finding a name's waiters | 6.9 | 4.7 |
| A count's row is written only once its address stops asking: issuing | 2.4 | 0.8 |
| and answering | 1.3 | 0.9 |
| and the checkpoints of issuing | 2.2 | 1.1 |
| Lookups for tickets reuse one walk, and copy no records: answering | 1.2 | 0.7 |
| Forecasts are interpolated between two lengths of the queue: in a blackout | 1.0 | under 0.3 |
| A reply answers its tickets in its own entry: `peer-in`, `raft` and `fence` | 7.2 | 5.4 |
| A scan no longer flushes other tables' writes: confirming a reply | 3.5 | 0.4 |

Part of the last gain only moved, since those writes are still made later. Issuing on a lone gateway now allocates 5 kB. Not timed by themselves: searching without the writer's lock, and sending a queued name by its place.
With ten million open, the search that the latter spares had been 13% of the process.

## Whole builds

`7845424e` against `52c745ad`, in turn on four cores of the same busy guest. The later one also has work on other subjects. CPU is the whole process's, in µs a ticket. Each run read back about 50,000 tickets, and all were right.

| three gateways, a million tickets: `bench/answers --scale 0.1 --seed 5150 --rate 14000` | before | after |
|---|---|---|
| issuing | 92, 56, 85 | 54, **61**, 53 |
| of which `state` | 35, 18, 33 | 14, 18, 14 |
| bytes written | 899, 690, 910 | 564, 632, 562 |
| peak memory after it, MiB | 662, 404, 670 | 403, **485**, 399 |
| bytes stored | 196, 192, 196 | 149, 153, 153 |
| answering | 72, 76, 69 | 52, 51, 46 |
| of which `state` | 45, 46, 42 | 30, 29, 27 |
| bytes written | 1,066, 1,100, 1,093 | 785, 738, 775 |

The old build fell behind in two runs of three. In the one where it kept up, issuing cost it no more than it costs the new one.

| one gateway, one run each: `--scale 1 --seed 41 --gateways 1 --rate 25000` | a million, before | after | ten million, before | after |
|---|---|---|---|---|
| issuing | 66 | 49 | 82 | 57 |
| answering | 69 | 48 | 86 | 54 |
| bytes written to answer | 1,630 | 869 | 2,014 | 1,240 |

The two large runs were side by side. Ten million cost 1.13 times the CPU of one million, within the target of 1.3, but **1.43 times the bytes**. Compaction grows from 1.8 µs to 7.7.
A lone gateway writes each checkpoint twice. Three gateways were not run at ten million.

## Issuing on an idle machine

`7845424e` against `3a404106`, in turn on an idle 32-core guest, with four labs side by side and seed 9311. The later build also has work on the lookup path. The generator kept up, and every ticket that was shown was stored.
A miss's cost is that of the threads that carry misses. No backlog drained in these runs, so they are not a whole worst day.

| `bench/misses` | before | after |
|---|---|---|
| 4,500 misses a second: µs, all three up | 56, 54, 52 | 45, 49, 48 |
| µs, the leader dead | 50, 49, 45 | 43, 38, 35 |
| late misses in the first 15 s | 10,811, 8,653, 8,010 | 4,752, 4,274, 2,958 |
| 3,000 beside 240,000 lookups: µs, all three up | 94, 88, 77 | 72, 74, 71 |
| µs, the leader dead | 65, 61, 57 | 51, 59, 54 |
| p99 in the worst 10 s, all three up, ms | 31, 29, 25 | 22, 23, 22 |
| the same, the leader dead | 49, 45, 41 | 39, 42, 40 |
| late misses in the first 15 s | 16,155, 17,598, 11,015 | 8,139, 8,748, 6,223 |

Beside the lookups and with the leader dead, the gain is no larger than the spread between runs. `peer-in`, which does most of each round, is over half of what is left. Gateways that have just started are still late for a second or more.

## Why ten million tickets took memory

It was not the tickets. At about six million, 65 MiB of the heap were live and 440 committed. G1 adds a region whenever its pauses take a larger share of the time than the heap is of its limit.
With a fixed young generation that shortens no pause, so the heap grows until it is that share of the limit: 5% of 8 GiB. A flood on a busy machine makes the share large.
G1 shrinks the heap only after marking, and marks only when the heap is 60% full, which is too full to shrink.

| build | heap, MiB | at tickets |
|---|---|---|
| before | 348 and rising | 3 million |
| half the allocation | 268 and rising; 538 in another run | 3 million; 10 million |
| also filters outside the heap, and no page cached as it is written | 196 and rising, with 60 in use | 1.5 million |
| also one collection whenever the heap has grown by an eighth | 282; up to 390 in another run | 6 million; 10 million |
| **two collections, 5 s apart** (`HeapTrim`) | **154 to 186, level** | 1.5 to 10 million |

One collection was not enough, since G1 sizes the heap before it frees what it has found. Java 25 has no flag that stops the growth, and a lower limit would refuse large transactions.

In the last run a lone gateway peaked at 485 MiB with ten million distinct names, against 782 for the same load before. It was at 363 after the first 1.5 million. Its store took 116 bytes a ticket, against 166.
Index entries are now six bytes, and runs that are soon merged have files of their own. Before, their dead bytes stayed in files that pages kept alive.

## The tickets below an apex

| option | verdict |
|---|---|
| A count of waiters for each name above theirs | Not built. Hosts choose the names, so it is either a row for each ticket or a sketch that fills up. |
| An index entry for each of those names and each ticket | Not built. It would double the index. |
| One entry for each such name in each segment | Not built. A zone with one ticket in 30,000 would still cost a whole pass. |
| **One in each page** | Chosen. It adds next to nothing for names in a few zones, and at most six entries a ticket for a host that invents parents. |

With ten million open, a `zone add` and the 25 s after it took the whole process about 1 s of CPU, against 9. A zone that has the waiters below it still costs a look at each.

## Wrong guesses

- **That the converter was slow because of the index.** Ten million tickets took 34 s before and 30 s after, in one run each. The 79 s that we had reported were mostly a busy machine. The cost is spread over reading rows, hashing and appending.
- **That halving the allocation would stop the heap's growth.** It only slowed it.
- **That larger slices of answering were free.** With 512 tickets in a command, the leader got too far ahead of a majority, and a test caught that. Slices stay at 256, and a reply runs two.
- **That a client's retries did not matter in a benchmark.** With a retry after 20 ms, a lone gateway that had once fallen behind spent over half its time on its socket, and stayed behind. `bench/answers` now waits a second. Real clients that retry so soon would do the same to it.

A stricter test of the index also found [a bug](bugs/cached-neighbour-hides-a-waiter.md).

## What is left

| part | cost | what would remove it |
|---|---|---|
| issuing: the round | 6% of a core, or 20 µs a miss at 3,000 a second | A longer pause, which clients' retries forbid. Or dropping the second synced write, which is what [shows an older journal](bugs/older_tickets_folder_after_power_cut_goes_unseen.md). |
| issuing: the reply's way through the kernel | 5 µs on the gateway that was asked | nothing, on sockets |
| issuing: `state` | 10 µs in the fold | It is flat: three hashes, three logs' filters, two appends. |
| answering: the held name's row | 3 µs, and most of compaction | Keeping the time of last use in the zone's table. Listing and dropping names need those rows in order. |
| answering: sending the request | 5 µs | Deriving the time of sending from a name's place. It changes the code that keeps P7. |
| answering: Raft, the link and the fence | 8 µs | Larger entries, which would hold updates up for longer. |
| both: the optimising compiler | 5 to 7 µs at a million, 1 at ten million | a longer run |
