# Batching lookups

## The problem

At the design load of 20,000 lookups a second a survivor of the worst day used 88% of a core, and its DNS workers and the fence took 32 of that. They woke 5,000 times a second for
10,000 queries: a round of the fence covered six. Three rules set the gap between rounds, and all aimed at [a p99 of 2 ms](slowest-lookups.md) that nobody needs.
The goals were 30% of a core in all, and twice the better peer's rate. Figures here are single runs at a quarter of the size unless stated. The guests' speed moved by 30% from one run to the next, so only runs made side by side are compared.

## One rule (a7e2c44)

A long fixed gap is cheap, but ruins a client that waits for its replies: with 100 queries outstanding and 4 ms it gets 25,000 a second. A gap in proportion to the last batch has the same fault,
as it must be over 100 µs a query to grow at this load. So the worker asks whether waiting brought anything. Independent clients send until the gap's end, and a waiting client falls silent early.
The kernel's stamp of the last arrival tells which.

[An earlier try](overload.md#rounds) with that stamp failed, because a closed loop over three nodes looks steady to each. The test is now far stricter: the lull must be under six mean intervals,
the gap grows by an eighth and it shrinks by half, so it grows only if nearly every look is steady.

| at 20,000 a second | before | after |
|---|---|---|
| workers, % of a core | 22.8 | 12.3 |
| the fence's two threads | 8.7 | 3.3 |
| their wake-ups a second | 5,040 | 918 |
| survivors' p99, ms | 3.2 | 6.1 |

`dnsperf` against one node, on a very busy machine, two runs each:

| | before | after |
|---|---|---|
| one at a time, ms | 0.35, 0.19 | 0.33, 0.34 |
| two outstanding, ms | 0.34, 0.24 | 0.91, 0.79 |
| 10 outstanding, a second | 7,600, 11,800 | 8,900, 9,800 |
| 100 outstanding, a second | 32,000, 54,000 | 59,000, 50,000 |
| 1,000 a second, evenly, ms | 0.57, 0.37 | 2.4, 2.8 |

Not built: reading a round's reply only at the next batch saves one wake-up of three but doubles the wait, so halving the gap's rate does better. Letting one node's reply carry its own probe would save
about 1% of a core, and tie two nodes' workers together.

## One socket (ca9939c)

The kernel used to deal queries to the workers at random, so one that shared its processor with the drain fell behind while the other had time. Now all read one socket. That also did away with pinning, and with
rewriting the port's filter as the load changed. At 320,000 a second, which was past both designs' limit, the share of the worst 10 s that was late:

| side by side | | |
|---|---|---|
| dealt 44% | one socket 28% | |
| dealt 25% | one socket, unpinned, niceness -12: 20% | |
| one socket, pinned: 5.2% | one socket, unpinned: 4.1% | |

This is weak evidence of a gain, and enough to show no loss. A single queue will limit a node of many cores before its workers do; none over two was measured.

## Taking the tuning out (499bdbf)

The `trial.*` properties of a7e2c44 switch off each piece.

| piece | with it | without | |
|---|---|---|---|
| pinning, the collector's priority, and niceness -20 while lightly loaded | CPU 50.7%, survivors' p99 6.3 ms | 51.2%, 7.7 ms | removed |
| all priorities | p99 6.1 ms; 9.7 on a slow guest | 7.8 ms; 10.8 | two fixed ones kept, as the limit is 10 ms |
| waking one worker for a light load | | not measured: it would double the rounds | kept, in 30 lines |
| the gauge of other work | | | replaced by the rule above |
| more priority for a node that is far behind | | not measured alone | removed |
| the heap's sizer, and a dozen options for the collector and the first compiler | idle 134 MiB; at full size a peak of 504 MiB, and 0.2% of a core in the collector | 145 to 151 MiB; 541 MiB and 1.5% | removed; larger regions and a fixed threshold for marking then went back in, and so did the bar on doubling the heap, without which overloaded nodes reached 676 MiB against 482 |
| ten times the optimising compiler's thresholds | CPU 70% | 88%, of which the compiler 32 | kept |
| the optimising compiler itself | CPU 72% | 83%, with the state loop at 36 for 20 | kept |

Tried as additions, and not kept, as none showed above the noise: huge pages for the heap, less inlining, and profiles in the start-up cache from a rehearsal of 8 s, also with `SkipTier2IfPossible`.
We expected most from the last, since a tenth of a survivor's CPU is compiling. The compilers took 7.0 and 5.2% of a core with profiles, against 6.6 and 7.1 without, and the node 16 to 33 MiB more.

The workers' niceness is a guess between two: at 260,000 a second, -10 left 4.0% of the worst window late and -5 left 2.8%, but a cold start's first four seconds had 28% late against 47%.

## A cold island

`bench/fresh-island` at full size and 20,000 a second, one run each, in turn. A cell gives the worst second's p99 in ms, and the lookups that took over 50 ms.

| | 276fc31 | 499bdbf |
|---|---|---|
| the first 15 s | 23, 1 | 17, 0 |
| the leader dead | 22, 10 | 26, 0 |
| while it returns | 21, 0 | 25, 11 |

Both pass on these cores. The miss was seen on separate small machines, which were not used again. A node that refuses gathers its queries like one that answers, so nothing more was built for it.

## Near the limit

No run from 260,000 a second up passed, and NSD's worst day was not run beside them, so **twice the peers is not shown.** At 260,000 a survivor averaged only 160% of its 200, and each of two runs failed by one burst
in which 12 to 17% of two seconds were late. Cold nodes also lose most of their first two to six seconds at such rates.

One burst came as the drain ended. The JVM's log shows `Responder.respond` and `Walk.answers` being thrown out of optimised code once during such a run, as a path ran for the first time, and we took that for the cause.
But compiling every path from the start (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) gave 10.7 and 17.0% late at 280,000, beside 18.8 and 13.3% without, so it was not kept. The bursts were [explained later](worst-day-rate.md#the-burst), and pinning came back.

## Behind a network card

The lull was tuned on loopback, where each query arrives by itself. A card saves interrupts by delivering in bursts, and at a high rate the pause between two is longer than six mean intervals.
So the workers took steady traffic for clients that wait, and kept their batches small. [The day over veth pairs](af-xdp.md#the-worst-day-over-veth-pairs) showed it: `fence-port` took 9.7% of a core, against 3 on loopback.

A lull must now be 0.3 ms longer, unless the queries came from a loopback address. Two survivors by AF_XDP, polled every 0.2 ms, in turn on a busy machine. The generator fell behind in all of these, so the counts mean more than the CPU:

| | before | after |
|---|---|---|
| at 120,000 a second: rounds a second that a gateway replies to | 2,034, 1,895, 1,757, 1,842 | 654, 684, 668, 646 |
| `dns` and `fence-port`, % of a core | 41, 43, 44, 43 | 33, 34, 36, 32 |
| a client with 100 queries outstanding, lookups a second | 72,000, 85,000 | **55,000, 53,000** |

That is a real cost. A few clients that wait for their replies, such as `dnsperf` across a LAN, now wait about 0.5 ms longer for each. An island's hosts do not wait for each other, so the first rows won.

## What stops it

A survivor at 320,000 a second, by `perf`, with both cores full (d563284), and the same build at 20,000. In % of a core:

| | 320,000 | 20,000 |
|---|---|---|
| workers: `sendmmsg` | 53 | |
| `recvmmsg` | 17 | |
| parsing, finding and writing answers | 20 | |
| rounds and waiting | 6 | |
| workers in all | 96 to 114 | 11.7 |
| replying to probes | 4 | 1.8 |
| misses: the desk, the journals, folding, compaction | 38 | about 15 |
| the drain | 11 | about 11 |
| the compilers | 17 to 29 | 5.5 |

A lookup costs 7 µs, three quarters of it in the kernel, which NSD pays too. A miss costs 230 µs, so one lookup in a hundred adds a third, and the peers have no misses.
At 20,000 a second, three fifths of the workers' time is for each packet and the rest for 250 rounds. A gap of 6 ms would save under 2% of a core, and leave no room under the p99 of 10 ms.
[AF_XDP](af-xdp.md) is the other design that was built.
