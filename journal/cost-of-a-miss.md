# What a miss costs each node

## The problem

At 2,400 misses a second, a miss cost each survivor about 100 µs. The floor was put at 5, and the target at 25. **The target was missed.** These changes
take off between 7 and 20%, with a node down.

The guest was shared, at a load of 15 to 100, and has no counters of instructions. Two runs of one build differed by up to a tenth side by side, and by more in turn.
So whole builds were compared at the same time on the same six cores, and single changes by their own part of a profile.

## Where it went

We expected the rows, as [earlier work](tickets.md#halving-the-cost-without-a-new-layout-0434ab5) had. But two thirds were in issuing, and most of that is paid
by the round of [the journals](ticket-journals.md#the-cost-is-by-the-round), about 80 times a second, whatever the number of misses.

The profiles are by `perf`, of two survivors for 9 s of `bench/misses --scale 0.2 --rate 1000 --misses 2400`. Figures are µs for each miss on each node. Parts that did
not change were about a tenth cheaper in the second profile, so only larger differences count.

| | before | after |
|---|---|---|
| `tickets` and `peer-in` | 95 | 76 |
| the journal's write and sync | 15 | 13 |
| sending to peers, through TLS | 12 | 9 |
| judging the round's misses, with their forecasts | 23 | 16 |
| replying to the hosts | 13 | 11 |
| `state` | 35 | 30 |
| of which RocksDB's batch | 11 | 10 |
| connecting to the dead peer | 5.7 | 3.7 |
| the optimising compiler, 31 to 40 s into the load | 53 | 36 |

## What each change gained

| change | why it cost | by itself |
|---|---|---|
| Tell a replaced store by a generation number | Each round read the era's row, which had long left the write buffer. That one cold read took over 100 µs. | 4.6 µs, to nothing |
| A node that joins a peer's round pauses a quarter longer | With equal pauses, its timer raced the peer's next batch. A round in step has three messages, and two out of step have four. | 12 µs to 9 for sending. With the fewer wakings, `tickets` ran 113 times a second, not 198. |
| Filter absent keys at any rate, and the counts of addresses too | The filter was made only above 2,048 probes a second, so never on the worst day at 20,000 lookups. | In a drain with 2,400 misses a second, reading counts fell from 11% of a fold to 6%. Learning takes some of that back, and the gain at low rates was not measured apart. In the profile above the old filter was on, and little changed. |
| Reuse threads for connecting, and make the TLS engine only once connected | A dead peer is tried ten times a second on each of two lanes. | 0.6 to 0.8% of a core while a node is down, at any rate of misses |
| Keep the journal's mark open | It was opened, written and closed at each sync. | 3.0 µs to 1.1 for seeing that it is still there. Its write is now counted with the sync. |
| A plain merge sort for pending writes | The library's sort was the optimising compiler's largest job. | 1.0 s of compiling, to 0.04. Sorting took 1.2 µs, not 2.3. |
| Write a date without the general formatter | | 1.6 µs to 1.1 |
| The cache of counts keeps them when it grows | Each doubling made every address be read again. | Not above the noise: 49 µs of the loop in `TicketBenchmark`, against 52. |

Whole builds side by side, after the leader's death, in % of a core. Each figure is one run.

| | before | after |
|---|---|---|
| 2,400 misses a second: `tickets` and `peer-in` | 21.3, 19.0 | 15.3, 16.8 |
| `state` | 7.6, 7.7 | 6.9, 7.0 |
| all threads that carry misses, in µs a miss | 127, 118 | 102, 110 |
| the whole node | 70.3, 57.9 | 50.1, 50.0 |
| 200 a second: `tickets` and `peer-in` | 12.3 | 9.9 |
| the whole node | 37.4 | 35.5 |

With all three nodes up, `tickets` and `peer-in` took 25.9 and 24.5 before, and 24.2 and 25.4 after, so no gain showed there. At 200 a second they fell from 17.6 to 15.2.
`bench/worst-day` counts `peer-out` towards a miss, but not threads that have ended. So the dead peer's cost, which is now lower, shows there for the first time.
Its figure for a miss was 119 before and 120 after, in two runs in turn with 12% misses. The second was of an early form of these changes, and lacked the start-up cache. A pair of such runs side by
side overloaded the cores, and says nothing.

At 6,000 misses a second, with the guest at a load of 60 to 100, a ticket's p99 in the worst 10 s was as follows, in ms. The old build ran once and the new three times, in turn.
We did not find the cause of the 72, where a few misses took up to 152 ms. The limit of 50 needs a run on an idle machine.

| | before | after |
|---|---|---|
| all three nodes up | 127 | 27, 25, 39 |
| the leader dead | 52 | 49, 72, 48 |

## What failed

- **Code without profiling.** A round's code stays in the first compiler's form, which counts every branch, and we guessed that this was much of its cost. With
  `-XX:TieredStopAtLevel=1` issuing took 14.1% of a core against 14.5, and `state` took 8.6 against 6.5. A round is slow because the caches are cold after 12 ms.
- **Remembering the last date's text.** Names that were requested at different times have different forecasts, so it seldom served.
- **Sharing a forecast** among misses within 100 ms whose queues differ by under a 64th. Forecasts took 4.9 µs before and 4.8 after, and 4.5 when only new names shared one, which is
  within the noise. Two thirds of that was still in making them; we did not find out why. It was taken out again, but the builds measured here have it.
- **A filter that starts at 64 KiB.** Learning the table again as it grew cost about an eighth of a fold. It starts at 512 KiB.
- **RocksDB's settings.** In `TicketBenchmark`, with 300,000 tickets, issuing took 53 µs of the loop. It took 46 with no compression in the first level, 44 with whole filters and indexes,
  46 with a cache of 64 MiB, 49 with 8 tables before a compaction, and 43 with no write-ahead log. The unchanged build was the slowest, as if by its place in the run, so none was taken.
- **A sorted map for pending writes** was no quicker than sorting them. Grouping them by table alone was no better than the merge sort.

## What is left

At 6,000 misses a second the threads that carry misses took 47% of a core, or 78 µs a miss, and at 200 they took 13%. So about 12% is fixed on this guest, and a further miss costs about 58 µs.

| part | what would remove it |
|---|---|
| The round: a sync, one and a half messages each way, and four or five wakings. That is about 10% of a core, or 40 µs a miss at 2,400 a second. | Only fewer rounds, and the pause must stay under a client's retry of 20 ms. So 25 µs cannot be reached at this rate on this guest with the journals as they are. |
| Six rows for a new name, four of them at random places: about 13 µs of `state`, and 3 to 14 of RocksDB's threads | One row for a name's request and first waiters, in a new format. It was not built: it would save one random row of the four, and changes the code that keeps P6 and P7. |
| Reading the request of a name that is outstanding already, on the issuer and in the fold | A cache of those rows, which would cost memory for each name. |
| One `sendmmsg` for each reply, about 5 µs | One call a round would save only the entry to the kernel. Nine tenths of the call is the datagram's own way. |
| With three nodes up, the two that join a round sync each other's batches apart | They could leave those to the next round, since the first node makes the majority. It gains nothing with a node down. |
| Answering: a flush and a seek for each name | Untouched. In `TicketBenchmark`, RocksDB is three fifths of the loop's issuing and answering. |
