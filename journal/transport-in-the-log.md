# How much of the transport the log holds

## The problem

In the worst day's drain at 20,000 lookups a second, a survivor of 276fc31 took 85 to 94% of a core, against a target of 30.
Every 10 ms of parcels made a log entry, each piece was decrypted and stored by every node as it applied, and a second
command read the pieces back and delivered the letter.

A profile of both survivors (`perf`, 30 s of the drain, % of a core) showed where that costs:

| work | % | |
|---|---|---|
| the log's threads | 18 | by the entry; we reckon that about 75 a second were the post's |
| the state loop: applying deltas | 8.5 | |
| the state loop: decoding commands | 1.7 | |
| the state loop: decrypting and storing pieces | 1.5 | decryption itself 0.4 |
| the link's two threads | 6.7 | 710 wake-ups a second, for 230 datagrams |

We had expected the pieces and their decryption to matter. It was the number of entries and wake-ups.

## Two designs

Both gather by the load: the next command waits 10 ms for each parcel of the last, up to 300 ms. In both, a steady flow is read from the
socket a dozen datagrams at a time, and a short hop gets one report for each command, where it got 40 a second.

- **Sealed parcels:** the old command, only larger. It is the path that an island in format 1 takes in d959eac, forced on for this run.
- **Whole letters** (d959eac, chosen): the proposer opens parcels on its link thread and joins their pieces. The command holds letters, and the
  parcels' numbers as ranges. A letter that is next goes from the command to its reader.

`bench/worst-day --load-only` at full size, on quiet processors, in % of a core from the kill until current. The parent of d959eac
already had cheaper lookups and tickets than 276fc31.

| one run each, so only large differences count | before | sealed parcels | whole letters |
|---|---|---|---|
| a survivor, in all | 69.3 | 56.9 | 50.8 |
| `state` | 14.4 | 11.3 | 10.0 |
| `peer-in` and `raft` | 14.0 | 8.4 | 7.5 |
| the link's two threads | 6.5 | 2.6 | 2.1 |
| `dns` and `tickets` | 19.8 | 21.1 | 19.4 |
| wake-ups a second of the rows above but the last | 1,972 | 869 | 843 |
| catch-up, s | 68.0 | 69.1 | 68.3 |
| misses' p99, ms | 6.9 | 7.6 | 6.8 |

In the run of sealed parcels, threads that the change does not touch (`dns`, `tickets`) were 9% dearer too. Allowing for that, the two designs are about a point apart, which
these runs cannot resolve. Whole letters were kept because they need no second command and no store write, and one node decrypts where all did.

A first version waited its whole 300 ms at the end of a fast burst, and a test of a 1 Gbit/s link caught it. A wait is now at most twice the last.

## Outgoing letters

A change was in the log, in history, in the log again once encoded, in the outbox, and sealed in custody.

- Custody now holds a reference, and the sender seals as it sends (4c3cdf3). Sealing is deterministic, so a new leader still rebuilds the repair window byte for byte. If keys rotate
  between a send and a failover, a repair made then can spoil a lost parcel, which its source sends again. The reference has a checksum, since a restarted stream uses its numbers again.
- A letter for 30 islands was in 30 outboxes. It is now one body with a count of holders (566e32f). With its crates, the source stores under 2.5 times the letter, where it stored 31.

The encoded letter is still in the log and the outbox beside history. Encoding it again from history at each send would remove that, but a failover would then
depend on two versions of zstd giving the same bytes. It is a sixteenth of history's size. Neither change was timed: the worst day's origin is not what binds.

## What was left

- **Crates, notices and others' parcels** are logged sealed. Custody needs that. An enclosure for us is still decrypted as it is applied, because the chain that proves it must
  outlive a restart, or the rest of its letter would cost a round trip.
- **The feed's and the directory's acknowledgements.** Only the post and the hop send the same bytes again for letters. A feed's acknowledgement releases history across hubs, which the post's receipt cannot.
  The directory's notices also go to relays, which have no post. An island at 276fc31 needs both for as long as it runs.
- **The format 1 path,** for a log tail and a mixed island. So the post grew.

## What stops the target

After this change a survivor took 51%. The transport's own share is about 2 on the link's threads, 1 on the state loop, and five log entries a second.
The rest of the state loop is the deltas, 3 million edits in 57 s, and is flat (on a loaded machine, % of a core):

| | |
|---|---|
| reading scripts, of which 1.5 is waiting for the table's memory | 2.3 |
| writing the table, of which 1.1 is copying full shards | 1.9 |
| merging and checking records | 1.0 |
| hashing and writing steps | 1.4 |
| history into the store, and as much again in its flushes | 1.2 |

That is about 1.5 µs an edit, after [two rounds of work](applying-a-backlog.md). The next design to try is a replica's history kept as the segments came,
which is a sixteenth of the bytes. A forwarder and IXFR would then have to expand it against old versions. It was not built.

## With 276fc31

Three islands and a relay began on 276fc31, with 2% loss. A link was cut in mid-letter, leaving 681 pieces unacknowledged, 12 undelivered and more at the relay. One island
was upgraded node by node and the link restored; then the origin was upgraded in a drain, and both leaders were killed in another. The third island and the relay stayed old.
Every serial and every miss arrived, both ways, in the three runs whose output was kept. A first run broke off at a refused status call, whose cause was not kept; the script then waited for a restarted node's HTTP port.

Islands learn each other's format from three spare bits of each sheet. We first sent it in an extra receipt at first contact, which cost
bytes and broke 16 tests of exact counts, before we saw that 276fc31 ignores those bits.
