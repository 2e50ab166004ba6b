# Taking tickets out from behind zone work

## The problem

A miss passed the leader, the one log and the one state loop. On 276fc31 its p99 was 194 ms beside 400,000 bulk updates, 894 beside a
`zone add` of 2 million names, and 216 beside a follower that stalls. Each few misses cost a log entry, and so did each poll of a
pending ticket. 200 misses a second took 21% of a core on each node, in the state loop, Raft and the peers' threads.

## Two designs

**A second Raft group** (`416f09a`; `09cec54` is the same trial but does not compile). Tickets have their own log, store, state loop
and connections. Each node passes the names that it was asked for to the island's log in bulk. The trial issues and indexes. It does not
answer, which would need every arrival handed from one log to the other exactly once. Nor does it join two logs in one backup, change
two memberships in step, or move stored tickets across. Those would only have added to its cost.

**Journals** (`6eef3da`; [the manual](../docs/design/cluster.md#tickets)). A batch is appended to a majority's journals with no leader, and folded
into the one log later.

`bench/misses --scale 0.25 --seconds 12`: 20,000 lookups a second and new names from 7,500 addresses, three nodes of two cores. An idle
32-core guest ran both rates side by side, the two designs in turn (`416f09a`, `2544576`), with one batching rule. The client asks
another node after 20 ms, so a third of the misses take 24 ms more once the leader is dead. CPU is a whole node's, in % of a core.

| three runs each | second group | journals |
|---|---|---|
| 200 misses/s: p99, ms | 18, 18, 18 | 18, 18, 18 |
| CPU | 36, 38, 35 | 29, 26, 29 |
| leader killed: p99, ms | 37, 36, 37 | 37, 37, 37 |
| CPU | 35, 31, 35 | 31, 29, 31 |
| 6,000 misses/s: p99, ms | 22, 24, 23 | 23, 20, 22 |
| CPU | 62, 63, 61 | 63, 59, 68 |
| leader killed: p99, ms | 42, 39, 42 | 39, 38, 39 |
| the slowest, ms | 84, 56, 76 | 57, 48, 52 |
| misses over 50 ms, of 72,000 | 245, 42, 172 | 22, 0, 10 |
| CPU | 61, 52, 58 | 51, 44, 45 |

276fc31 had one run at each rate, on quiet cores of another guest: CPU 62 and 62 at 200 a second, 96 and 81 at 6,000. Its lookups cost 20
points more, so that is not all tickets. The threads that carry tickets took 21% at 200 a second, and take 10.

The journals won, but by less than expected: a killed leader closes its connections, so the second group elects another within a
client's retry or two. A paused leader, which costs it a whole election timeout, was not measured. What settled it is that the journals keep one
replicated state. Answering, backups and stored tickets stay as they were.

## What the journals needed

- **An ID that needs no order.** It is a keyed fingerprint of requester and question, which the index of repeats already had as its key,
  so it needs no new index. [An earlier entry](tickets.md#ids) rejected this because a second `confirm` needs a second ticket. Those few
  still go through the log, and get numbered IDs.
- **One mechanism for every hard case.** A backup, a lost disk, a change of members, a new secret and an expiring ticket each need "all that
  was shown is now in the log, and nothing more can be shown under the old terms". Asking a majority for their journals is not enough: an
  append that is still on its way can complete a majority together with an acknowledgement from the disk that was lost. So each voter
  seals first. That is the era.
- **Limits with no count.** Each node may journal a share of the room that is left, and the log takes over near a limit.
- **Polls with no entry.** Every answer now makes a view, so the read fence orders reads of tickets as it does lookups.

`TicketJournalTest` holds a ticket in the journals alone and then strikes. Four planted faults each failed it: a quorum of one, no drain before
a checkpoint, a drain that folds nothing, and a journal that is not read at start. Thirty random seeds found only the first and the last.

## The cost is by the round

At 200 misses a second, survivors' `tickets` and `peer-in` threads, in % of a core; one run each, but for the last.

| | |
|---|---|
| the old rule by rate, which never paused here | 14.6 |
| a pause of up to 12 ms, and one sync for a peer's batch and one's own | 13.8 |
| also: a batch travels with the acknowledgement, an idle node keeps to its peer's rhythm, the file stays open, folds up to 500 ms apart | 9.7 |
| the same with a pause of 18 ms; p99 45 ms with a node dead, so not taken | 8.7 |
| as shipped, on the idle guest | 8.1, 7.6, 8.0 |

Wrong guesses:

- We expected an overwrite in place to sync more cheaply than an append. Overwriting, appending and `O_DIRECT` all took 190 to 230 µs of CPU on
  this guest. The two files stay, since an overwrite does not wait for ext4's own log.
- We expected the sync to be most of a round. It was an eighth. The profile of 16.7% was flat: the write 2.0, scheduling 1.8, collections and
  streams 1.5, TLS 1.2, our own code 0.9, RocksDB 0.9. At 70 rounds a second the code is never hot, nor in the caches.
- Joining every peer's batch looked free. Under load each batch then called forth one from every peer, and rounds ran as fast as the disks
  could sync. One address's 20,100 misses a second had a p99 of 456 ms. A node now joins only late in its pause, and that is 45.
- Rounds of 1,024 let one host's flood put others' misses at 125 ms, and rounds of 128 still at 94: issuing no longer waits for the state loop,
  so nothing held the flood back until the processors were full. One address now gets one round a pause while others ask, which gave 25.

Not built: sending to a bare majority. It saves a sync while all nodes are up, but nothing on the worst day, and every node could no longer
find a new ticket in its own journal.

What is left at thousands a second is the index, about 18 µs of the state loop and 8 of compaction a ticket on every node. Folding in bulk did not
lower it, since [its writes](tickets.md#looking-for-a-cheaper-store) were batched already.

## Forgetting requesters

Counts by address and secret stayed for ever. Dropping an inbox's count would restart its numbers, and a client that came back with
`after=57` would miss 57 answers. Starting new inboxes above every forgotten one would break "numbered from 1". So an inbox that begins
after any was forgotten takes its base from its first reader, at the cost of one log entry. Two programs that share one inbox, both silent
for half a year and at different places, are not covered: the first to read decides.

## Telling damage from a torn write

At first a file simply ended at its first unsound record, so a flipped bit or a deleted `tickets/` lost shown tickets in silence. Each record is
synced before the next begins, so only the newest can be torn. Anything else is damage: a missing or short file, no sound record at all, a
sound record with a higher number past the end, or a gap among the records still needed.

- A folder that never had a journal must pass. The empty file `journaled`, outside `tickets/`, says that it has had one. Whatever begins the folder
  anew deletes it, and so does `vouch`. Without it the node rebuilds the files from what is readable, so one path serves a first start, a catch-up,
  a restore and the operator.
- The search past the end needs a number to compare with, or a host could hide a record in a name. So new files begin with an empty record.
- A gap is no proof after a full lap: the torn write may have begun on the other file, which the last sound record still calls needed.
- Not built: a count of synced records kept elsewhere, as the log has. It would show damage to the newest record, at a second sync for each ticket.
  An empty record written at the next tick would come too late, as the tickets are folded by then.

Our first version wrote the new files through `Disk.overwrite` and renamed them. That passed every simulation and failed on a real disk, which keeps such files open by name.
