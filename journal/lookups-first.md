# Lookups first

## The problem

Near the worst day's limit, each worker logged its time every 2 ms. These are two survivors' means, in % of a core, of the 200 that each has.

| tenths of a second in which lookups were | running | waiting for a core | waiting at the fence |
|---|---|---|---|
| on time | 118 to 127 | 29 to 55 | 0 |
| late | 123 to 137 | 49 to 64 | 0 to 3 |

So even while lookups were late, the workers got two thirds of the machine. Waits for a core built a queue of 7 ms, a pause of the collector pushed it past the clients' 20 ms, and their retries did the rest.

A worker also lost its pinning for good if anything set the processors of the whole process, as `taskset -a` does. Unpinned, the same build held 234,000 to 261,000 lookups a second in short days, against 318,000 to 400,000.

## Options

The figures in this table are from trials on 8884921d, in short days that steer the rate to 1% late.

| option | result |
|---|---|
| fixed ranks, with the state loop, the compiler and checkpoints far below the workers | 428,000 to 561,000 a second. But the drain fell to half its pace, and tickets were folded too slowly. |
| `SCHED_IDLE` for the state loop | 600,000, with a third of the drain's pace |
| a low rank for the compiler, alone | A cold island had not recovered after 34 s. Slow workers starve the compiler that would cure them. |
| the compiler first while the workers are slow | A cold start near the limit took 6 s, against 14. |
| drop every query over 17 ms old | 426,000, against 481,000 just before |
| **ranks only during a rush, each with a limit to its patience** | Chosen. |

Fixed low ranks have another cost: on a machine that is shared, any other program would starve a checkpoint. So `Rush` lowers them only once large batches have come for a second, until 2 s after the last, and does nothing in a process that could not raise them again.

A lowered thread that Linux shows as runnable at every look has a backlog. After 0.8 s of that, the state loop has its usual rank until it is seen asleep. So it absorbs bursts, and still gets its quarter of a core in a lasting overload.
We first meant the loops to report their own lag. But RocksDB's and the JVM's threads can only be seen from outside, and one rule now covers all.

The trials called the workers slow at 3.5 µs of user time a lookup, which a slow machine would always be. We replaced that by "more time in Java than in the kernel", and then found that AF_XDP always is. A worker must now be both.

Each worker checks its pinning once a second while it works, and `Rush` checks the collector's.

## Bursts from a card

Behind a card, the pause after each burst looks like [clients that wait for their replies](batching-lookups.md#behind-a-network-card), so batches by AF_XDP held 37 queries where they could hold 200. Always overlooking short pauses cost such clients a third of their rate, and was taken out (18ee0e24).
A busy worker now tries a gap of 2 ms four times a second, and overlooks short pauses only while queries have kept coming since. A client with a fixed window loses under 2% in `WorkerPaceTest`'s model.

## Results

These are short days on an idle 32-core EPYC guest, with two cores a gateway. Each restarts a saved lab, drains, kills the leader, and steers the rate to about 1% late for 20 s. They read up to a third above whole days. No answer was wrong or refused, and the generator kept up.

| | thousands a second | edits a second | workers, % of a core | the state loop | pauses, ms in 20 s |
|---|---|---|---|---|---|
| no ranks | 336, 356 | 62,000, 61,000 | 120, 121 | 26, 21 | 473, 345 |
| ranks | 412 | 58,000 | 132 | 20 | 338 |
| AF_XDP, with no trial gaps | 487 | **24,000** | 83, and 53 on arrival | 18 | 380 |
| AF_XDP | 478 | 46,000 | 75, and 49 on arrival | 22 | 376 |

So ranks gain about a fifth, in one day against two, and the drain keeps nearly the link's pace. The days by AF_XDP also had [less inlining and batches of 512](pauses-and-cores.md). Their trial gaps freed 16% of a core, half the probes' among it, and the drain took that.
By AF_XDP the drain still lags, so those rates would not hold with the usual catch-up. No peer ran beside them.

Tickets gain at some cost to held names. In `bench/floods`, once each way with one core a gateway, 90,000 new misses a second from one host left other hosts' misses a p99 of 51 ms, against 90 without ranks. Their held names' p99 rose from 17 to 24 ms.

## Ranks in a stall

At first one large batch began a rush, even on a gateway that was starting. With that build, three gateways of one core each that were killed in turn during a drain had 11 and 22% late, where an earlier release had under 0.4%. Those labs ran four at a time on one disk, and the build had other changes, so **the cause is not shown.**
But [such ranks hurt a cold gateway](cold-start.md#results). With them held back for its first 4 s, five kills in turn still had one second with 17% late, about when that wait ended; a run without ranks had none over 1%. So a rush must now also have lasted a second. A gateway at a modest rate then keeps its usual ranks through a stall. That last change was not timed.

## What an independent check tried

It flooded a real island of three, with updates, a paused follower and a killed leader. No update failed, their median was 62 to 68 ms against 83 without ranks, and every thread had its usual rank afterwards. Without the right to raise a priority, nothing was lowered. The packaged service's own limit could not be set there, so **that is untried.**
