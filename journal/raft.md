# Fitting MicroRaft to a large state

All figures are from one run each: three processes on loopback, two cores each, with TLS, RocksDB and
syncs, on a shared 32-core virtual machine with a load average of about 20. The state machine was a
stand-in, not the gateway.

## The problem

MicroRaft applies entries and takes snapshots on its own thread, and keeps the log since the last
snapshot in memory. Our checkpoints are hundreds of megabytes, and a command may run for seconds.

| option | why not, or why |
|---|---|
| Its snapshot is our checkpoint's manifest | It snapshots at its own applied position and at once. We would block Raft while writing, or name files that are not yet durable. Not built. |
| Its snapshots are empty, and only free memory | Chosen. The log stays on disk until our own checkpoint covers it. The state loop reads committed entries back from disk, so its lag costs no memory. |

When MicroRaft wants to send a snapshot, the driver sends an ordinary append read from disk instead.
Only if the disk's log does not reach does the follower fetch a checkpoint, after which MicroRaft is
started anew over it. Its snapshot transfer, learners and queries are never used. The price is that
the driver uses `RaftNodeImpl` and its state, so the version is pinned.

## Faults in MicroRaft 0.9 that the simulation found

| fault | how it showed | what we do |
|---|---|---|
| A snapshot soon after another, or after a start, moves the head of its ring backwards over entries that are gone | 1 of the first 40 seeds: a follower never caught up | Snapshot every 16 entries, at which it keeps one entry behind a snapshot (e516ede) |
| A node whose log holds its own removal still counts its own vote | 1 of 600 seeds: two leaders in one term | A leader hands over before it is removed (8322115) |
| A refused pre-vote's term is ignored, so a node with the longer log and one with the later term refuse each other for ever | 6 of 6,000 seeds | The driver adopts that term (ec14c93) |

The second passed every invariant that we had written. It showed only as logged errors, because
MicroRaft catches its own failed assertions. The test now fails on any error that it logs. After the
three fixes, 8,000 seeds ran clean, in 28 s.

## An even number of voters

With four, six or eight voters MicroRaft commits on half, and elects with more than half. That is safe, but P3 promises a
majority of the disks. Its classes are final and it has no setting for this.

| option | verdict |
|---|---|
| Apply only up to a position that a majority hold | Two commit positions, of which followers must be told both. Not built. |
| Hold acknowledgements back until a majority have sent them | The driver would repeat MicroRaft's handling of replies, flow control included. Not built. |
| Show it one more voter, which never answers | Chosen. Three of five is three of four, for commits, elections and a leader's stepping down. The phantom exists only in `RaftModels`: no log or message names it. |

`ClusterNodeTest` tries two to nine voters. Before the change it failed for four, six and eight.

## Who is running

A removal is refused if it would leave no running majority. "Running" first meant a greeting in the last 1.6 s, so a node
that had just died still counted: of three voters the leader removed the other live one, and the island stopped until the
dead one returned. `MembersIT` met this only when its command started quickly. A shorter window would only narrow the gap.
The leader now sends a nonce when the order reaches it, and counts those who echo it. A node that dies after its echo
still stops the island, as it would a moment after the change.

## Thread wake-ups (63d3558)

Waking a thread costs about 30 µs on that machine, and by our count a small commit took about 30: each of nine messages
passed through a writer, a reader and the raft loop.

| option | verdict |
|---|---|
| One selector thread for Raft and all its sockets | The fewest, but strangers' handshakes would run beside the log. Not built. |
| The reader runs the raft loop when it is idle, and a sender writes a short message itself | Chosen. The write must not wait for a paused peer, which `SSLSocket` cannot promise, so the sending end uses `SSLEngine`. |
| No reply to the append that only announces a commit | Chosen too: seven messages for nine. |
| The leader holds commands for a few milliseconds, to share a sync | It would slow a client that updates one name at a time. Not built. |

With 100,000 lookups and 1,000 misses a second, a node's raft and peer threads went from 18% of a core to 15% (one run
each). We had expected twice that gain. Of the rest, on a follower, the log's write and sync are 40%, and sending and
receiving 18% each.

## Figures

| | |
|---|---|
| 20,000 commands/s of 100 bytes through a follower, warm | p50 1.5 ms, p99 8.2 ms |
| 300,000 commands/s for 3 s | held; p50 2.5 ms, p99 37 ms |
| longest wait of a command when the leader is killed, paused (3 times each) | 450 to 534 ms, 434 to 524 ms |
| one command of 512 MiB | 9.9 s, with no election |
| idle CPU, 10 s after the start | 2.1 to 2.4% of a core, a third of it the JIT |
| idle CPU after 150 s | 0.9% on a follower, 1.2% on the leader |

We expected idle CPU under 1% on every node, and the leader misses it. Fewer heartbeats would
spend the margin between a busy leader and an election, so they stay at about nine a second.
