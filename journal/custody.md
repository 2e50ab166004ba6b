# Parcels, custody and failover

## The problem

A relay must add only a second or two, a reply must overtake a backlog, and a leader may die at either end of
a 22-minute hop with the whole transfer in flight. Whatever only that leader knew costs a round trip.

## A parcel is one datagram

The alternative, weighed on paper only, was parcels of tens of kilobytes, split and joined at each hop. It
saves a seal and a header on most datagrams, about 2% of the bytes, but a hop must then hold partial parcels in
memory for a round trip, and resend either whole parcels or pieces that are tied to one neighbour.

With one datagram a parcel, a symbol of the code, a unit of custody and a unit of routing are the same thing.
A receiver's state is a set of numbers, and resending is putting a parcel back in its queue, from where it may
take another route. Without repair, 13 MB of letters take 14.2 MB and 57.3 s through the relay, reports included.

## The sender's flights are replicated

Resuming from a cursor that lags by a few seconds is simpler, but under bursts the receiver is often still
owed repair for something older than the cursor, and a new session cannot give it. So the leader logs runs of
(session, sequence, queue position) twice a second. Parcels are sealed deterministically and stored sealed,
so the next leader rebuilds the old session's window byte for byte, and sends its repair.

With 5% loss in bursts and both leaders killed at random moments, 100 of 100 seeds needed no round trip. The median
went from 67.3 s to 69.7 s. A relay keeps the same tables, so its restart is the same code.

The new leader first began after a read barrier. One of 2,500 random fault runs left 16 flight records behind for
good: a deposed leader's account had committed after that barrier. Taking over is now a command, and later accounts
from an earlier sender begin no flights.

At the receiving end nothing is replicated before the parcel itself. Every gateway decodes, and drops a parcel from
memory when it sees it applied.

## The source's timer

The first version watched one mark a channel. Reading it against a wiped relay showed that it would resend only
what had been written when the mark was set, and then wait another round trip for the rest. Pieces are now
timed in batches. A receipt that moves on restarts the wait, since the rest may be queued at a slower hop, unless
later pieces are acknowledged too, which makes the gap certain.

## Time on the state loop

One process with real UDP and RocksDB, a stand-in for the log, and a 1 Gbit/s plan, on a shared 32-core machine
with a load average of 35, so only large differences count. 13 MB crossed the relay in 1.2 s from a cold start, and
130 MB in 7.1 s. Times of one command with 130 MB:

| command | median | worst |
|---|---|---|
| write a letter of 130 kB | 1.7 ms | 97 ms |
| take in up to 128 parcels | 1.3 ms | 30 ms (124 ms before codecs and ciphers were loaded at start) |
| log progress | 1.5 ms (18 ms before released parcels were deleted in runs) | 9 ms (137 ms before) |

Writing a letter of 1 MB took 40 ms (the median of the first 13 of a cold process), so ordinary letters
should stay far below the limit.
