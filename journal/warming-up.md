# Warming up for a backlog

## The problem

A gateway that holds a large zone applies no edit for the whole of a blackout. If it was started in that time, the JVM has compiled none of that code.
So the drain's first 15 s are its worst: the compilers take up to a third of a core, and `state` runs slow code meanwhile. The worst day kills the leader just then.

A flight recording of those seconds, at full size and 60,000 lookups a second, showed what is compiled:

| the optimising compiler, seconds in the first 22 | before | with the warm-up |
|---|---|---|
| `zone`, `zone.delta`, `zone.journal` | 2.27 | 0.41 |
| `zone.lookup` | 0.61 | under 0.02 |
| all else: the link, ciphers, checkpoints, misses | 2.00 | 1.45 |

The second row was a surprise. Lookups had run for 20 s, and were compiled. But a zone that stands still has no entry newer than a view, no new SOA and no age of its own.
The first edit took four branches that the compiled code had left out, so the JVM threw the whole lookup path away, at first light.

## Options

| option | result |
|---|---|
| profiles in the start-up cache | tried earlier: a return took 8.7 to 10.2 s, as everything was compiled at once |
| only the first compiler | tried earlier: 67% of a core against 53 |
| warm up at every start | not built: a gateway that returns has no CPU to spare |
| made-up names and records | not built: they would have to be shaped like some workload, and any other would throw the code away again |
| **random changes to a sample of the real zone, when the plan says that a blackout is ending** | chosen |

`BacklogWatch` asks the plan every 10 s whether what an origin sends two minutes from now would arrive later than what it sends now. While it would not, the origin is in a blackout.
When that ends, for a whole zone of at least 100,000 names that is at least six hours old, `MockBacklog` copies 16,000 of its names into a scratch table. It draws 4,000 transactions, and applies their scripts
30 times with the production classes, under lookups of both the new and the last version. Nothing replicated is touched.

The thread pauses between rounds, and has no low priority. Every pause of the collector waits for all threads, so a starved one would hold up lookups.

## What it gains

`bench/first-light --seed 41` drains a third of the backlog, and a day later another third, at 20,000 lookups a second with no miss. These are a gateway's mean in each drain's first 15 s, in % of a core,
for a build from before the warm-up and one with it, in turn on a busy machine. Every answer was right.

| | without | with |
|---|---|---|
| cold: all | 57.6, 57.4, 60.1 | 47.3, 42.9, 41.8 |
| the compilers | 14.7, 14.4, 15.0 | 5.7, 5.6, 5.2 |
| `state` | 16.4, 15.8, 16.4 | 13.2, 11.8, 11.9 |
| drained before: all | 36.8, 35.7, 34.8 | 36.3, 33.9, 35.8 |
| the compilers | 2.2, 1.8, 1.6 | 2.0, 1.6, 1.9 |

So it takes 14 of the 22 points that a cold gateway pays. **A gateway that has drained before gains nothing.** It costs a few seconds of CPU before the contact, most of which the drain would have spent compiling.
Its own effect on the worst day's highest rate was not measured.

Its lookups later gained [more forms](near-the-limit.md#what-was-kept).

## What it does not do

A contact that the plan does not show gets no warm-up, and nor does a gateway that starts within a contact. The link, the ciphers and the saving of checkpoints still compile in the drain.
On the worst day it also compiles lookups before the load starts, which a real gateway would have done by serving. That part of the gain is the benchmark's alone.
