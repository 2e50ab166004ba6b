# Streams that cannot go on

## The problem

A letter whose reader threw was discarded, and the next was delivered over the gap. A lost `widen` meant zones that never came. And a subscription to 110 zones
of 720 kB retried for ever in silence: copies were batched by their names, so one message passed the 64 MiB that a table may hold, and was refused each time.

## Repair (1b4cdec)

| design | |
|---|---|
| the post restarts all streams with that island, as after a restore | needs no reader's help, and 276fc31 understands it. But a request that always fails would throw away a feed's backlog in every round trip. Not built. |
| the post tells the reader, which starts its own sessions afresh | chosen |

A transaction that fails in every session would stop all of its origin's zones for good. After three failures with the origin itself, the zones of that segment
are refilled, which skips their serials. The test for this first failed: the origin answered a refill with the copy that it had kept, followed by the same transaction.

Work is now counted by what a letter expands to. A few bytes can stand for millions of empty transactions, so a segment also has a limit. A zone list
is still applied in one command, and a hub's unsigned parts of a copy are built before their seal is checked.

## Alarms

Counting failures where they happen would have missed the next cause, and the island that suffers sees none of them. So each end watches for *progress*, and raises an alarm after three round trips by the plan.
A planned blackout then raises nothing. Two first guesses gave false alarms in a simulated hub with one dead orbiter:

- The plan's round trip led through the dead orbiter, so its healthy outposts were named. The wait now goes round what is known to be down.
- The directory's third repeat came within minutes, while the answer waited 40 for the other orbiter. It now takes the eighth.

The alarm then found a real fault in the simulation: a leader whose last follower had been removed stopped all its chores, receipts among them (42220ba).

## A restore under a wrong clock

An epoch was the time of the restore, and replicas were withheld until a heartbeat later than it. With a clock 400 days ahead, the replicas stayed withheld after it was set right,
and every later restore began an older epoch that nobody would take. The time of a restore is now never later than the present, and `--after-epoch` passes an epoch that lies ahead.

## An address that is not listed

Following the last authentic source is simplest, but a replay could then divert a link, and a station may send from a socket that does not listen. So such an address gets copies of reports, and
data only after a silence. In the first version its turn took data away from a lone listed address, and a lab's link never came back after a cut. A lone address now always gets it too (2de40ff).
