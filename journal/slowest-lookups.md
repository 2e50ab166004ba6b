# The slowest lookups

The goals, at 20,000 lookups a second on the worst day, are a p99 of 2 ms on the survivors and a p99.9 of 25 ms with retries. The first
was not reached. Current figures are in [the manual](../docs/performance.md), and those of that time in [earlier figures](earlier-figures.md#lookups). Those here are at a quarter of the size
unless stated.

## The problem

One lookup in a hundred is a miss, and most misses take over 2 ms. That nearly fills the 1% that may be slow, so the held names' tail must
almost vanish, and the misses must get quicker too.

A copy of the generator logged every slow lookup, and its times were laid beside the JVM's safepoint log and `perf record -e sched:sched_switch -e sched:sched_waking`.
On a quiet guest 1.4% of held names took over 2 ms, and under a third of those met a pause. The rest waited for a processor that was half idle: workers had 55 waits
a second of over 0.7 ms, two thirds of that time behind the state loop and a fifth behind the compiler. A worker wakes again just after it has run, so it
has had more than its share, and Linux lets the other thread finish its slice.

## Priorities

A script changed the live threads' attributes every second of one full-size run, on a busy machine:

| workers and the probes' thread | held names over 2 ms, outside pauses | misses' p50, ms |
|---|---|---|
| niceness -5 | 2.0% | 11.6 |
| -5, with short slices for every thread | 3.0% | 9.9 |
| -15, the log's threads -10, short slices | 0.59% | 9.1 |
| -20 (chosen) | 0.47% | 14.5 |
| real time | 0.14% | 16.2 |

What the workers gain, the log loses, so its threads got the state loop's niceness and a shorter slice. Only -10 and -12 were measured with real-time
workers, and took a miss from 6.4 to 6.0 ms. A worker that needs half a processor goes back to -5, as [more starves a saturated node](overload.md).
At saturation three pairs of runs were level: 629,000 (604,000-678,000) a second against 650,000 (639,000-661,000) before.

A fixed rotation misled us once: two variants always had the drain's first seconds, and seemed to triple the misses' p90. Later trials were shuffled, four to a second.

## Real time froze nodes (3563147, 99e4d53)

Real time was chosen first, and gave the best figures: a p99 of 0.9 ms for held names against 2.9. But on separate two-core machines, five runs of nine had silences of 120 to 1,040 ms,
against at most 54 before. The worker and the probes' thread were both spinning while every ordinary thread was runnable. The JVM has a thread spin while it
waits for another, which then gets no processor. We had assumed that all such waits soon sleep, and the guard on CPU time is read only between batches. Three full-size days on a quiet guest showed nothing.

Single runs at 100,000 to 200,000 a second on a busy machine may have shown it: held names' p99 was 3, 11, 21, 15 and 21 ms with real time, against 6, 4, 9, 12 and 29 before.
At niceness -20, one pair of runs at 130,000 gave 1.9 ms against 5.9 before.

## One worker for a light load (a139c9c)

A wake-up costs tens of microseconds here, and two workers with 5,000 queries a second each made nearly twice the rounds of one. Under 30,000 a second the
port's filter now deals everything to the first. In three pairs of runs side by side, the island's CPU µs a lookup went from 119, 127 and 137 to 99, 106 and 112.
The price is that a sudden burst has one socket's buffer until the worker's next batch.

## Pauses

With real-time workers, pauses held 86% of the slow held names. A young pause takes 2 to 4 ms however little survives, and half of it is finding roots.
The compiler and RocksDB run on through it, and both of the collector's threads were seen to share one processor.

| the collector's threads | median pause, ms | held names over 2 ms in pauses |
|---|---|---|
| ordinary | 3.7, 4.3 | 0.54%, 0.49% |
| niceness -12, a processor each (chosen) | 3.5 | 0.27% |
| real time | 3.0, 3.0 | 0.39%, 0.36% |

Each figure rests on 30 to 38 pauses, so the order is weak. Allocation was flat, with no site over 8% of 19 MB a second, so the heap's room went from 1.5 to 3 s of it instead
(`7be570e`). That was not measured alone.

## Misses

We expected the disk, a drain's segment or the desk's pause. But misses took as long before first light, and a sync took 0.24 ms on the quiet guest. Appending, preallocating,
overwriting and direct writes were within 0.02 ms of each other, so the log's files were left alone.

A miss asked of a follower passes through eight threads in turn, and on a busy machine most ran for 0.2 to 0.8 ms. Their profile is flat: a third kernel, a tenth RocksDB, and no
Java method over 1%. The code runs a few hundred times a second, with cold caches, in the first compiler's form. Dropping a hop would save about 0.1 ms of 2.8, so none was dropped.
Reaching 2 ms needs a third or more of misses to be that quick, and so a shorter path or optimised code from the start.
