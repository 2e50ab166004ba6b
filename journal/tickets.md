# How tickets are stored

Issuing has since left the log, and most IDs are derived: see [the journals](ticket-journals.md). The rows have since become [pages](tickets-in-pages.md).

## The problem

Ten million open tickets should cost about 100 bytes of disk each and no memory, and 20,000 new ones a second should be
durable within 50 ms at p99. IDs must be unguessable, and the same on every node.

## IDs

| Option | Verdict |
|---|---|
| Random, with the ticket keyed by it | Not built. Every table that refers to a ticket carries 16 random bytes. |
| A keyed hash of requester and question | Not built. It needs no index for repeats, but a second `confirm` of one name needs a second ticket. |
| One AES block of epoch and number | Chosen. Tickets are appended in order and referred to by a small number. A restore changes the epoch, and so every new ID. |

A removed machine has the secret, so it could list every ID. From the lookup networks it could then fetch each ticket's question
and answer, though not who asked: a running record of the island's misses, which `keys renew-peers` did not end.

| Option | Verdict |
|---|---|
| Fetch a ticket only from its requester | Not built. A ticket that came over DNS is often fetched from another address. |
| The leader proposes a new key when its secret changes | Not built. Tickets issued before that entry would be open, and a leader with the old file could change it back. |
| A node sends a secret that the island has not used with its next misses | Chosen (`2be11d0`). The next key is a hash of the last and of that secret, so their order does not matter. A ticket's number selects its key. |

Earlier IDs must stay valid, so they stay open to that machine, which had most of those tickets on its disk anyway.

One index with random keys remains, from requester and question to the latest ticket. It outlives the answer, because a miss
seen just before a reply lands would otherwise get a second ticket and a second inbox entry.

An arriving reply only queues its name. The leader then proposes slices of 256 tickets, one at a time. Queues are read from
their head's key, since a scan from the front of a RocksDB table crosses the tombstones of all that was taken.

## The first measurements

A shared 32-core machine at a load of 20 to 30, so the tails are noisy. Every miss is a new name. One run each unless stated.

One process on RocksDB, with a log that is neither replicated nor synced, and 30,000 addresses:

| Case | Result |
|---|---|
| 10 million tickets, as fast as possible | 366 s; 37,000/s for the first fifth, 23,000/s for the last |
| Disk for those, with their outstanding requests | 98 bytes each |
| Answering them, over the first 20 s | 23,000/s |
| State loop CPU a ticket, 600,000 tickets, two runs | 28.6 and 28.3 µs; 25.3 and 26.7 µs with the counts of addresses cached |

Three gateways in a lab, with `dnsperf` offering 20,000 misses a second from one address to one node, in two runs of 15 s:

| Commands in flight | p50 | p99 | Tickets for 600,000 misses |
|---|---|---|---|
| 3 | 29 and 73 ms | 110 and 269 ms | 545,332 |
| 8 | 30 and 36 ms | 126 and 105 ms | 591,524 |

The rest were refused, most likely by the DNS server's limit of 2,048 waiting misses an address. With 3 in flight, the
545,332 drained over a 20 Mbit/s link at 7,000 to 14,000 a second.

The latency target was not met. The state loop was 85 to 90% busy at that rate, nearly all of it in single RocksDB calls: a
ticket for a new name takes two reads and seven writes. In the profile, reads were about half of the native time, and the two
that remain are for keys that are almost never there. Things to try: one write batch for a command, one multi-get for its
reads, a filter on the write buffer, and saving a queue's ends once for each command.

## Batching the writes

Small writes now gather in a map and reach RocksDB as one sorted batch (`05e388b`), and the write buffer has a
filter. `bench/interfaces --tests tickets` offered 402,000 new names at 20,100 a second to three nodes of two cores,
on an otherwise idle guest, old (`6737bce`) and new in turn. `dnsperf` was not yet kept off the nodes' cores.

| | tickets issued | p50 ms | p99 ms |
|---|---|---|---|
| one call a write | 305,242 to 315,618 | 117 to 183 | 953 to 1,193 |
| batches | 373,387 to 384,004 | 40 to 56 | 652 to 723 |

It helped, and the target was still far off. We had expected the writes to be most of the cost. Afterwards the
profile showed the two reads of absent keys, through every table's partitioned filter, and a fifth of the node
in kernel wake-ups for the DNS port and the fence. A filter in memory over all tickets would remove the reads, but
tickets are meant to cost no memory, so it was not built.

## Looking for a cheaper store

The 35 µs a ticket had been measured on an overloaded machine. On quieter cores the same code took 15 µs alone and 23 µs
in a node, and issued all but 182 of 402,000 with a p99 of 163 ms. `TicketBenchmark` then compared these, side by side in
threes. The variants were a few lines each, and were not committed. 3 million tickets for 600,000 names; µs a ticket.

| | issuing: loop | process | answering: loop |
|---|---|---|---|
| as it is | 18.4 | 26.7 | 33.9 |
| whole filters and indexes, all in memory | 12.7 | 20.3 | 30.5 |
| a write buffer of 24 MiB, not 8 | 21.3 | 26.0 | 39.8 |
| universal compaction | 19.6 | 25.0 | 38.6 |
| a first level of 24 MiB, not 64 | 17.4 | 25.1 | 32.8 |
| a scan flushes only the pending writes in its range | 17.6 | 26.2 | 34.5 |

The other rows were built on top of the last. Only filters in memory help, and by arithmetic they cost about 6 bytes of
it for each ticket: 600 MB at 100 million. The last row was a wrong guess. Flushes were a fifth of the answering, but as
the cost of the writes themselves, whenever they are made.

The design that avoids work is one row for each name, holding its request and its first askers: one read and two random
writes fewer. We measured its bound by leaving those out, which breaks repeats: 10.2 µs against 15.4 for a million new
names. It needs a new layout, a row shared by two subjects, and the index of repeats written at answering instead. At the
worst day's 4,000 misses a second it would save 2% of a core, so it was not built.

## The cost was in the entries

On a worst day with 1,000 misses a second, the state loop, Raft and the peers' threads took 30% of a core on each node. The
tickets were a tenth of that. The rest was the fixed cost of a log entry for nearly every miss: a sync, and wake-ups on
every node. With the link open, each few names also made a request letter, with its own entry, seal and receipt: 19,000
names took 2.7 MB of link, receipts for the backlog included.

| rule for a node's next command | result |
|---|---|
| at once, up to 8 in flight | p99 163 ms at 20,100/s |
| at once, up to 2 | 54 and 54 ms; Raft and peers 28% of a core |
| a pause after a command of several misses (`2ff6f8f`) | 118 and 43 ms; Raft and peers 16%. At 330 misses/s a node, commands held one miss, and it never began |
| a fixed pause | Not built. At 20,000 lookups/s the 99.9th percentile is a miss that first waited 20 ms for a dead node, so it has no 5 ms to spare |
| a pause by the rate (`3dc0005`) | Chosen. 32 to 214 ms in seven runs |

The spread between runs is wider than the differences between these rules, so the CPU figures are the better evidence.

## The slow runs at 20,000 a second

We had blamed the shared disk. A trace of each slow miss beside a probe's syncs, the collector's pauses and the checkpoints
showed two other causes. In two runs here (p99 of 71 and 127 ms), the probe's syncs passed 15 ms only in one half second, and no pause passed 18 ms.

- Most stalls began with a checkpoint on the node that was asked. One came every 1.5 s, and four fifths of its CPU went to
  writing 40,000 small zones that had not changed. They now share a file that is linked, as a large zone's is.
- A node needs 1.2 to 1.3 of its 2 cores, of which the state loop has 0.45 to 0.5 and the DNS port and the fence 0.3 to 0.4. On
  otherwise idle guests of slower hosts the same work took 1.4 to 1.7 cores. There the state loop was running or waiting for a core
  76 to 91% of the time, and stalls came between checkpoints too.

| p99 in ms on those guests, in alternating runs | before | after |
|---|---|---|
| the linked file alone, three runs each | 1,030, 677, 848 | 539, 872, 232 |
| `6286c67` and `eeb8280`, five runs each | 844, 1,188, 1,839, 942, 763 | 496, 959, 1,541, 812, 737 |

## Halving the cost without a new layout (0434ab5)

In a node, the two reads of absent keys were 36% of the loop, and handing batches to RocksDB 37%. The reads also feed back: compaction has the
lowest priority, so a busy node gathers tables that each read must look into.

| Option | Verdict |
|---|---|
| One row for each name | Not built. Stored rows would have to be migrated, and an old node could not read a new one's checkpoint. |
| RocksDB's filters in memory | Not built. They cover all five keys of a ticket, and grow without bound. |
| A filter of our own, saved in checkpoints | Not built. It is 8 MiB more to write every second or two. |
| One of 4 MiB a table, made when misses come fast, which learns the stored keys a few at a time | Chosen. A start pays nothing for it. By arithmetic it spares three reads in four at 10 million tickets, and it gives up near 15 million. A lesson that crosses a long run of tombstones holds the loop once; that was not measured. |
| A batch serialized in Java, and sorted by its keys' first 16 bytes | Chosen with it. One native call takes the place of 2,048. |

Side by side in `TicketBenchmark`, twice each, a ticket took 11 to 14 µs of the loop against 24 to 29, and 21 to 28 of the process against 36 to 49.

What is left is the write buffer and compaction. Settings did little for them. One run each of 2.5 million tickets, in µs of the process once warm:

| as it is | insert hints, one writer | 8 tables before compacting | universal, with 8 | 16 MiB buffer | a smaller first level | only the last level compressed |
|---|---|---|---|---|---|---|
| 23 to 31 | 26 to 31 | 21 to 35 | 20 to 25 | 26 to 29 | 26 to 33 | 26 to 27 |

Universal compaction may be a gain, but it can double the disk for a while, so it was left.

## An address's share was the limit (343a73a)

With the loop's cost halved, p99 was still 120 to 356 ms. We suspected a lock held by the low-priority compaction, but a trace of slow tasks showed almost none. Commits
merely took 40 to 60 ms on crowded cores. An address could have 256 misses in the log, which at 6,700 a second is 38 ms, so its queue grew to 1,800.

| p99 in ms, two runs each in turn | 256 | 512 | 512, and a pause of 16 ms |
|---|---|---|---|
| one address at 20,100 a second | 341, 110 | 83, 120 | 72, 65 |

The last was taken. We reasoned that twice as many tickets at half the cost would delay others no more. That was wrong: beside one host's flood, with the whole lab on eight cores, other
hosts' misses took 76 and 88 ms at the median, against 56 for 0.1.0. The share is now doubled only for an address that has asked alone for 2,048 misses, which gave 41.

## Answering

A name cost the state loops 88 µs from its request to its ticket's answer. Reading long queues ahead, and not pinning a name
that its reply has just pinned, made it 70 (`1faf24f`).

With 300,000 hosts, 40% of the answering was reads of each host's two counts, and 26% was reads of the tickets. Three changes
were measured together (`78daa8b`). The waiting row holds its ticket. An address's pending tickets are counted as those issued
less those answered, so each step changes one count. The counts' cache is one array, not 32,768 objects. One run each of
`TicketBenchmark`, with 4 million tickets for 800,000 names:

| | before | after |
|---|---|---|
| answering, once the names have come: µs of the loop | 34 to 42 | 12 to 14 |
| the same, of the process | 49 to 60 | 24 to 26 |
| issuing: µs of the loop | 15 to 20 | 15 to 20 |
| bytes of disk a ticket | 66 | 74 |

We had expected issuing to gain too, as the counts were 23% of its profile. The larger row seems to have taken that back.
What is left is a seek for each name, and the writes. A sweep in ticket order would avoid the seek, but one slow origin
would block it. At 2 Mbit/s the link is slower than all this, since names cross it uncompressed. A letter is replicated state, so zstd would need every node to compress alike,
across versions; that is why it is not used there.

## A limit on names

The first version limited tickets for each address but not the names behind them. Every reply, even "no such
name", becomes a held verdict in memory, so a blackout's worth of junk would have exhausted all nodes at once when
the link opened. Held and awaited names are now counted, and a miss for a further name is refused past 30 million
(`6a6029c`). Dropping absent names early was rejected, since an uncollected ticket must still find its answer.
