# The worst day's rate

The goal was twice the rate of the better of NSD and Knot, in three runs of three. **It is missed:** we held 280,000 lookups a second where Knot held 160,000, which is 1.75 times.
All runs are at full size. CPU is a survivor's, in % of one core. *Late* is the share of the worst 10 s that took over 50 ms, and 1% fails a run.
No run of ours gave a wrong answer or an older serial.

## The burst

[Earlier runs](batching-lookups.md#near-the-limit) from 260,000 a second up each failed by one short burst, with a fifth of the processors' time unused. We recorded the JVM's safepoints,
and sampled each of the gateways' processors 299 times a second with `perf record -C`, on the clock of `timeline.tsv`.

**Both workers ran on one core.** In the late seconds that we drew sample by sample, the two alternated on one processor for 300 to 600 ms. The other ran a compaction at niceness 19, or *idled*.
One core cannot carry the load, so the queue passed the client's 20 ms, and its retries doubled the load. A second's totals hide this: the workers show 85 to 100%, which looks like room to spare.
Why Linux 6.18 does not move one of them was not found.

It had been [inferred once before](overload.md#two-workers-on-one-core-a08c57d), and cured by pinning. Pinning was [taken out](batching-lookups.md#taking-the-tuning-out-499bdbf) on two measurements that could not show its use:
one at 20,000 a second, where one worker sleeps, and one past the limit, where everything fails. A piece of tuning has to be judged just under the limit.

Two smaller causes showed in the JVM's log:

- As the drain ended, tidying copied the table at 60 MiB a second, and its old blocks called for eight marking cycles in three seconds. It now copies 10 MiB a second, so the memory comes back later.
- Young collections of 2 to 4 ms took up to 43, as the collector's threads had ordinary priority. They now have the workers' priority, and a processor each.

We first took those two for the whole cause, and mended them alone. One run each, in turn, with seed 1, on 16 processors of a guest whose other 16 were busy:

| build | a second | late, % | worst p99, ms | survivors' p99, ms | CPU | |
|---|---|---|---|---|---|---|
| fb298c1 | 260,000 | 0.18 | 32 | 14 | 128 | passed |
| the same after the packages' renaming | 340,000 | 9.8 | never | 84 | 162 | the generator fell behind, so it shows nothing |
| slower tidying, and the collector at niceness -15 (not kept as a commit) | 340,000 | 1.14 | 52 | 17 | 135 | failed |
| the same | 380,000 | 0.96 | 50 | 20 | 146 | passed |
| 1f1ffa8: also pinned, with the collector at -10 | 380,000 | 0.03 | 26 | 8 | 147 | passed |
| the same | 460,000 | 1.75 | 72 | 26 | 183 | failed |

The two runs at 380,000 are the evidence for pinning. The other two changes were not measured apart, and the guest's speed moved between runs. No peer ran on that guest, so its rates give no ratio.

## Beside the peers (1f1ffa8)

`bench/versus SYSTEM:RATE --rounds 1 --threads 7 --seed 77 --load-only`, two runs at a time on 16 processors each, on one otherwise idle 32-vCPU guest, within 23 minutes.
A system went down a step after a failure, until it had passed three times. That left the order uneven: the peers ran beside our runs at 400,000 and 360,000, and our lower rates came after them, mostly beside each other.

| | a second | passed | late, % | worst p99, ms | survivors' p99, ms | CPU | peak MiB | catch-up, s |
|---|---|---|---|---|---|---|---|---|
| Interisland | 400,000 | 0 of 1, generator behind | 81 | never | never | 200 | 792 | 140 |
| | 360,000 | 0 of 1, generator behind | 6.8 | 3,867 | 106 | 199 | 856 | 82 |
| | 320,000 | 0 of 2 | 1.76, 1.49 | 72, 70 | 17, 18 | 180, 184 | 620, 619 | 68, 68 |
| | **280,000** | **3 of 3** | 0.52, 0.83, 0.05 | 36, 46, 26 | 13, 15, 8 | 171, 174, 158 | 620, 641, 539 | 68, 68, 68 |
| Knot | 180,000 | 0 of 1, generator behind | 99.6 | never | never | 197 | 3,717 | 32 |
| | **160,000** | **3 of 3** | 0, 0, 0 | 25, 20, 24 | 2, 1, 3 | 193, 194, 190 | 3,716 | 28, 30, 24 |
| NSD | 180,000 | 0 of 1 | 50 | never | never | 190 | 2,090 | 26 |
| | 160,000 | 0 of 1 | 1.08 | 52 | 11 | 193 | 2,092 | 20 |
| | **140,000** | **3 of 3** | 0, 0, 0 | 26, 21, 24 | 2, 1, 2 | 189, 185, 180 | 2,092 | 20, 18, 18 |

A second run of Knot at 180,000 broke off at its start with an `OSError` in the harness, whose text was lost. So this guest does not show that 160,000 is Knot's limit, and the ratio may be lower.
Our 300,000 was not tried. The peers get their backlog at loopback speed, so their catch-up is not comparable.

On another idle guest, twenty minutes earlier, the peers alone had one run at each rate, and the generator kept up in all:

| late, % | 140,000 | 160,000 | 170,000 | 180,000 |
|---|---|---|---|---|
| Knot | 0.04 | 95 | 79 | |
| NSD | 0.78 | 57 | 1.0, failed | 56 |

## The customer's load

`bench/worst-day --seed 77`, at 20,000 a second. Each pair ran side by side on eight processors each, swapping sides. The guest's other half grew busier, to a load average of 48, and both builds' CPU nearly doubled with it.
The first pair also read every inbox: all 20,421 tickets were right in both, and the dead gateway rejoined in 2.9 and 2.4 s. The others were `--load-only`. All passed, and the generator kept up.

| | target | 1f1ffa8 | 276fc31 | 1f1ffa8, uniform | ec14c93, beside that |
|---|---|---|---|---|---|
| CPU | 30 | **40, 48, 76** | 64, 84, 114 | **76** | 155 |
| survivors' p99, ms | 10 | 7.2, 7.6, 9.7 | 2.6, 3.1, 5.2 | 9.5 | 28 |
| worst p99, ms | 50 | 25, 26, 27 | 22, 22, 23 | 27 | 50 (0.98% late) |
| peak MiB | 450 | **497, 486, 490** | 486, 528, 509 | **499** | 844 |
| resident MiB, 12 s after the drain | | 432, 429, 445 | 365, 376, 374 | 438 | 791 |
| catch-up, s | 75 | 68.3, 69.7, 70.2 | 68.8, 68.4, 69.3 | **79.7** | 75.8 |

So CPU is 0.57 to 0.67 of 276fc31's. Some of the higher resident figure is probably tidying that has not ended by then. The uniform run's slow catch-up was not traced; the relay, the link's emulator and Earth shared one processor.

The first pair put 17.1 and 17.2 MB on Earth's link, and 15.7 and 14.2 MB on the orbiter's, without spare repair.

One uniform run at 280,000 a second, on that busy guest, collapsed: 47% late, CPU 199, a peak of 911 MiB and a catch-up of 123 s. The generator fell behind, so it shows no limit,
and it was stopped before its inboxes were read. So neither a high uniform rate nor the tickets of a high rate have been shown.

## What stops it

The processors are now nearly full when a run fails. By thread, on the guest of the first table:

| 1f1ffa8 | 460,000 (failed) | 380,000 | 20,000 (the run of 48%) |
|---|---|---|---|
| the workers | 119 | 97 | 11.9 |
| the state loop: the drain, and indexing tickets | 20 | 15 | 10.6 |
| the ticket journals, the peers' connections and Raft | 17 | 13 | 11.5 |
| RocksDB's compactions and flushes | 7 | 6 | 1.4 |
| the compilers | 7 | 5 | 3.2 |
| replying to the fence's probes | 4 | 4 | 1.7 |
| checkpoints | 2 | 3 | 2.8 |
| the link, the collector and the rest | 7 | 5 | 4.6 |

A lookup costs a worker 5.1 µs on that guest, and [three quarters of that](batching-lookups.md#what-stops-it) was the kernel's when last profiled. [AF_XDP](af-xdp.md) is the other design that was built for it.
A third of the CPU is not the workers'. About half of that grows with the rate, mostly through the misses, which the peers do not have. At 460,000 the late seconds came soon after the kill, while the compilers took 10 to 19%
and young collections of about 10 ms came up to four times a second. Not tried: a larger young generation, which the memory target forbids, and a cheaper index of tickets.

At 20,000 a second no one thread is the cause: the 30% would need over a third off every row.

## Version 0.3.0 beside 9793e0a

Only two paths were worked on: [Java's share of a lookup](lookup-in-java.md) and [a miss](cost-of-a-miss.md). All runs are `--load-only`, old and new in turn, on guests that ran nothing else.

The first set had the lookup's changes alone, at 300,000 a second with seed 113. A second lab ran beside it at 20,000, and the guest slowed midway.

| | 9793e0a | new |
|---|---|---|
| late in the worst 10 s, % | 0.06, 0.04, **1.0** | 0.58, **1.43**, **3.48** (the generator fell behind) |
| Java, µs a lookup | 1.39, 1.41, 1.63 | 1.11, 1.25, 1.33 |
| a miss, µs | 88, 77, 76 | 98, 82, 79 |

That looked like a worse tail. So the second set had one lab and another guest, with the miss's changes too, at 280,000 with seed 127. The generator kept up in all six.

| | 9793e0a | new |
|---|---|---|
| late in the worst 10 s, % | **1.03**, **2.19**, 0.04 | 0.06, 0.06, 0.25 |
| a survivor's CPU | 181, 171, 161 | 156, 152, 169 |
| of that, the workers | 110, 107, 101 | 97, 95, 104 |
| of that, `tickets` | 7.5, 6.6, 5.4 | 3.8, 3.7, 4.6 |
| of that, `peer-in` | 8.2, 7.6, 6.8 | 8.3, 8.2, 9.1 |
| Java, µs a lookup | 1.75, 1.69, 1.49 | 1.21, 1.19, 1.32 |
| a miss, µs | 90, 90, 105 | 90, 85, 98 |
| disk written for an edit, tickets included, bytes | 521, 673, 835 | 760, 822, 758 |
| peak MiB | 583, 590, 581 | 520, 538, 597 |

The two sets disagree about the tail: the old build passed three of its six runs, and the new one four. So no higher rate is shown. What holds in all six pairs is Java's time for a lookup, which fell by 11 to 31%.
Part of what `tickets` saved seems to have moved to `peer-in`. The first set's late runs were not traced.

Not tried: AF_XDP with the fence, io_uring, a cheaper edit, and checkpoints that write only what changed. The peers were not run again.
