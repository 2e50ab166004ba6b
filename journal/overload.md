# Staying on time near saturation

The goal is the highest rate at which the worst day keeps its p99. The figures here are from single runs at a quarter
of the size, on two cores a node, with other work on the machine's other cores. Current ones are in
[the manual](../docs/performance.md), and those of that time in [earlier figures](earlier-figures.md#lookups).

## The problem

An earlier verdict, that 100,000 lookups a second fail, came from cores that were shared and a generator that was
too small. On quiet cores the same design held 200,000. At 400,000 it collapsed, and a line a second of each
thread's CPU beside the client's counts showed three separate causes.

## A node left behind

When the drain began, one node's cold code put it 250 ms behind. The others went on without it, and it refused
240,000 to 280,000 lookups a second for four seconds. A refusal costs as much as an answer, so it saved nothing, and
each came back as a retry.

Nobody waits for a replica's delta to show, so hurrying was pointless. Patience is now 3 s, but only while the peer
keeps building and no read awaits the view (`6a739f0`). Plain 3 s was rejected because an update is acknowledged
when it is visible. The same run then had no refusal.

The condition that the peer keeps building went later (`ba1b89a`). At full size a cold node seems to need over 250 ms for one
of the drain's first segments, and so looked stopped. Two days at 400,000 and 480,000 a second had 4,500 and 287,000
refusals in the drain's first seven seconds (in the second, the generator also fell behind). One at 440,000 without the condition had none. The condition had bought nothing: a
paused peer is given up after 600 ms anyway, and an update still waits only 250 ms.

## Two workers on one core (a08c57d)

At 400,000 a second nearly every late second had a compaction or the compiler in it, yet the two workers together used
only one core. RocksDB's compactions already ran at niceness 19, so priority could not be the cause. The likely one is placement: with no
idle core, Linux wakes both workers on the same one, whatever holds the other. It was inferred from the CPU times, not traced.

Each row is a share of one run, changing every 4 s, on two survivors at a quarter of the size:

| | rate | late lookups | worst second's p99, ms |
|---|---|---|---|
| workers free, compactions at ordinary priority | 430,000 | 368 | 42 |
| compactions, checkpoints and the compiler in the idle class | 430,000 | 136 | 35 |
| workers pinned | 430,000 | 1,982 | 34 |
| both | 430,000 | 599 | 26 |
| workers free, at niceness -15 | 430,000 | 12,421 | 52 |
| workers free | 480,000 | 187,161 | 135 |
| workers pinned (chosen) | 480,000 | 3,259 | 43 |

At 430,000 there was room, and the counts say little. At 480,000 pinning decided it. An earlier trial, below, had found no
difference. The idle class was left out, as a Java thread in it can hold up a collection.
A worker is pinned only if the node has exactly one processor for each, so that nodes which share a large machine do not all crowd onto its first cores.

At 20,000 a second, none of pinning, niceness -10 or the idle class moved the p99. Two runs beside other work gave 2.4 and 5.4 ms,
but the second was spoilt by [the generator's own stalls](benchmark.md#the-generator-stalled-itself), so the comparison says little.

## Rounds

Waking a thread costs about 30 µs on these virtual machines, and a round wakes three. CPU µs a lookup, two runs each:

| gap between rounds | 200,000/s | 400,000/s | closed loop, 64 outstanding a worker |
|---|---|---|---|
| 25 µs a query, at most 500 µs | 13.1, 13.3 | 6.3, 6.4 | 616,000 and 632,000/s |
| 110 µs times the root of the batch (`6a739f0`) | 9.3, 9.5 | 5.7, 6.0 | 444,000 and 447,000/s |

The second design used the kernel's stamp of the last arrival to notice a closed loop, whose clients fall silent
during the gap. That guess was wrong: a closed loop over three nodes looks like steady arrivals to each of them.

A saved wake-up is worth something only if another thread wants the core. So the long gaps now apply only while
the rest of the process takes over 15% of the cores (`a392160`). Total CPU was not used as the signal, since a
saturating client would trip it and throttle itself. On two survivors at 480,000 a second with 1% misses, the workers
and the probes' thread took 106 to 112% of a core, against 123% with short gaps. A flat 1.5 ms was no better.

## A queue that feeds itself

The client asks again after 20 ms. Once a queue is that long every query is answered twice, and the overload outlasts
its cause. Two cold survivors at 480,000 a second, with one paused for 40 ms every 6 s:

| | late lookups in each 3 s, from the 12th second on |
|---|---|
| no shedding, long gaps | 1.4 million, 1.4 million, 1.2 million, 1.1 million, 266,000, 68,000 |
| no shedding, short gaps | 793,000, 12,000, 2,200, 16,000, 3,700, 11,000 |
| queries over 12 ms old are dropped | 2,200, 12,000, 2,800, 16,000, 2,900, 14,000 |

A smaller socket buffer would do the same with no code, but would also lose a burst that a stock resolver sends
once. So nothing is dropped until a socket's worth has been taken without a break.

That was not enough. With twelve load threads, a cold island at 480,000 to 600,000 a second never recovered in six
runs of six: up to six tries a lookup arrived, and reading them to drop them took the cores. Four load threads had
hidden this, since they could not send such a storm. Now the first drop also shrinks the socket's buffer, so that the
kernel drops for free (`6ff1199`). Two cold one-core nodes at 200,000 a second:

| | late in seconds 0-3 | 3-6 | 6-9 |
|---|---|---|---|
| read and drop | 464,000 | 329,000 | 54,000 |
| the kernel drops | 372,000 | 25,000 | 2,100 |

## What did not help

- In the first trials, pinning each worker to a core, niceness -10 for workers, and -20 for the probes' thread: no difference beyond the
  noise, in three turns each within one run.
- Niceness 10 for the compiler and 15 for RocksDB and checkpoints: the one run with it failed, and the one without passed.
- The workers' priority for the log and the state loop: misses were a little quicker, and a cold start took 3 s longer to settle.

## Where it ended

Before the pinning, the search at full size gave 337,000 a second, against 219,000 for NSD, with a simulation on the other cores. At 368,000 the run had
169,000 refusals, so a node was left behind again; why was not traced. Two survivors at 460,000, on a quarter of the size and a quiet
machine, each spent 105% of a core on lookups, 22% on the state loop, 10% on the log, and bursts of 25% on RocksDB's flushes. Twice
NSD's rate would have to come out of the last three.

With pinning and the plain patience, the same generator gave 400,000 against NSD's 220,000. With its stalls removed the search gave 440,000
against 200,000. So part of the step from 1.5 to 2.2 times is the method's, and part may be chance.

The cold start is not cured. Six more runs on a guest whose host was overloaded, at 360,000 to 520,000 with the kernel dropping,
did not recover either. The generator fell behind in all of them and no peer was run there, so they do not say whose limit that was.

## The headline did not repeat

The search on e790237, the product of 0.1.0, gave 440,000 against NSD's 200,000 and Knot's 180,000. On 7d47cf2 every rate from 440,000 down to 273,000
failed, 300,000 on a guest that ran nothing else. We suspected the new priorities and the fence's longer gathering, so 0.1.0 ran too.

| worst 10-second p99 | 0.1.0 | 7d47cf2 |
|---|---|---|
| 300,000 a second | over 1% unanswered, with the generator behind; 13.6 µs a lookup | the same; 13.7 µs |
| 220,000 | 119 ms | 58 ms |
| 200,000 | not run | 44 ms |

So the guest had slowed, and the code had not. But the peers lost only a third, to 135,000, where we lost over half. A likely reason is that the drain, the tickets
and the compilers take a fixed amount of work, and so a larger share of slower cores. Twice the peers holds only on a quick machine.
