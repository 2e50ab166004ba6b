# A busy partial replica that held up the others

## The problem

Three things were wrong, and each had looked like a want of pacing.

- With a wildcard changing every second over 30,000 held names, and a relay whose onward link had 256 kbit/s, one change each to a quiet partial zone and a whole zone did not arrive in time.
- One edit of a wildcard took 42 s and wrote 0.9 GiB at the origin, with a million names held below its parent and 30 answers changed.
- On two cores, the history check found a partial replica standing still for 144 s.

## What an edit costs the origin

A wildcard's edit marked every subscription below its parent.

| Option | Verdict |
|---|---|
| Walk the range, and skip the subtrees of names that exist | A million names directly below the parent are still a million reads. |
| Hold the wildcard once at the replica, and point to it | It would also make the link's bytes and the replica's work constant. But it changes the zone table and every lookup, and older islands still need the next row. It remains the thing to try next. |
| A name that does not exist watches the wildcard of its closest encloser | Chosen. It is one more row for each such name, in the index that glue already uses, and the wildcard's special case goes. |

The same edit, twice each, with one gateway an island on a 50 ms link:

| | until the replica shows it | written at the origin |
|---|---|---|
| before | 42.1 s, 41.9 s | 872 MiB, 899 MiB |
| after | 0.2 s, 0.2 s | 0.01 MiB or less |

Subscriptions from format 2 lack the row, so entering format 3 looks at each once, which costs what one such edit used to.

## Queues with no end

Wherever changes waited, they waited first in, first out, or by strict priority, behind a supply that never ends.

| Queue | Now |
|---|---|
| a subscriber's marks, and the ranges still to be marked | Zones take turns. |
| each hop, where replies went before deltas | After 16 packets they alternate. This replaced a rule that halved the origin's own link, and did nothing at a relay. |
| the subscriber's stored replies | The origin asks for a receipt, and keeps a backlog to itself while one is overdue. The stream's acknowledgement could not serve, since it comes when a reply is stored. |

Loss delays a receipt too. In one simulated run, on an intermittent link that lost 24%, a receipt was overdue in most samples, and a sweep of 600 names took an hour of mission time
and missed the run's deadline. An overdue receipt now holds changes back only once eight more replies have been written. The run passed with 8 and with 16, so we took the smaller.

Sending sweeps on the bulk channel was rejected on paper: later seals would overtake them. In the relay's case the partial zone's change now shows after 12 s, and the whole zone's after 2 s.

## Two cores

We had put the history check's failure down to the wildcard. That was only half right: without the wildcard, the old code still failed, standing still from 25 to 100 s.
Nine cold JVMs share the two cores, and a commit at the receiving island takes from 0.2 to 8 s. Anything that moves one slice for each commit is then slower than its supply.
We logged each reply's age and each command, and mended what was slowest, one run each:

| Build | Lagging serials | What the log showed next |
|---|---|---|
| before | 2,950 | |
| the changes above | 1 | Half of the commands only noted changes that were already shown. A first reply of 600 kB took 40 s to get in, with the link's thread waiting for a processor 70% of the time. |
| changes weighed by their bytes, and the link's thread at the log's priority | 0, but see below | 3,000 packets waited, and each commit took in 128. |
| larger batches for a backlog of urgent packets | 40 | A busy zone went unsealed for 26 s before its sweep, since each new leader's patience began anew. |
| a sweep as soon as the marks have cost as much as one, and huge first verdicts on the bulk channel | 0 in each of four runs | |

The third run broke no rule, but the checker's test of itself failed. That test reads no UDP lookups, so it saw a zone's first serial at 35 s where the replica had had it at about 20.

The runs shared a machine with other work, and lasted from 213 to 887 s, so the rows are not a controlled comparison: a second run of the old code, beside the last two, passed with a longest lag of 24 s.
The new code's longest lags, by the checker's own measure without UDP lookups, were 14 to 22 s against its limit of 30. They come in the first minute, while everything is cold.
There, two of three datagrams to the island are repairs of packets that it has already got, which we have not mended.
