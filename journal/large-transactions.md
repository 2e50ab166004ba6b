# Large transactions

## The problem

A transaction was one command, and a command holds the state loop. `bench/huge_transaction.py` sends the whole
backlog, made up to 2.4 million edits, as one transaction through a lab of 3 + 3 nodes, while every node is asked for a
new ticket every 20 ms. No ticket was issued for half a minute or more, and the origin held an election.

The second design cured that, but every node still held the transaction on its heap: 1.07 GB was live at the peak. The
node that took it refused one that its own heap could not hold, and a replica parked one under an alarm. Neither helped a
follower with less heap than its leader. It died, found the command in its log, and died again.

## Three designs

The first two were run on a 32-core machine at a load of 25 to 75, with 2 GiB of heap a node. The third had eight of
those cores, and **96 MiB** of heap on every node but the one that was sent the transaction.

| 2.4 million edits | one command (760e356) | prepared in the background (b7bf588) | in pieces (c0fea43, chosen) |
|---|---|---|---|
| longest wait for a ticket, origin | 33.6 to 49.7 s, one election | 0.51 to 0.67 s | 0.08 to 0.21 s |
| the same, replica | 23.7 to 26.1 s | 0.42 to 0.59 s | 0.11 to 0.52 s |
| until the origin acknowledges | 54 s | 60 and 69 s | 16.9, 17.6 and 28.0 s |
| until every node serves it | 77 s | 89 and 100 s | 21.1, 21.8 and 34.0 s |
| peak memory of a node | 2.4 to 2.7 GiB | 2.1 to 2.6 GiB | 641 to 671 MiB; 1.0 to 1.2 GiB on the node that was sent it |

**Preparing in the background** kept one commit path. A draft is a pure function of a zone's version and the
transaction's bytes, so every node worked it out on another thread, and a short command took the result. The end of a large
full copy still goes that way, which took its wait for a ticket from 2.2–2.4 s to 0.4–0.9 s.

**Pieces** were the first idea, and we had set them aside: the script, the canonical order and the chain each seemed to need the
whole transaction sorted, and the table had no changes that no view shows. Both objections were wrong.

- Only one node has to sort. The node that takes the transaction holds it anyway, and cuts it between names. A zone's rules
  concern one name at a time, so each piece can be checked alone, and the chain simply runs over the pieces.
- The table had versions already. A draft appends under the next one, and snapshots keep to the last that was committed.

Nothing half-way goes into a checkpoint but the pieces, which are history in any case. A node that restarts applies them again.

Two cheaper cures were not built. Recording every member's heap in the log and refusing by the least fails for a node that joins
later, and does nothing for replicas. Moving the buffers off the heap leaves one command with the whole encoded transaction, of up
to 512 MiB, when the origin sends it.

Holding back other updates of the zone is only advice, which each node gives itself. If one slips in, the pieces are dropped and
the upload starts again. A replicated lock that answers "busy" was rejected: with two commands in flight, a retry could
overtake a client's earlier update.

## What it costs

Each piece is compressed alone. A renumbering of 2.4 million edits takes 0.95 MB on a link, where it took 0.81, and IXFR through zstd
takes 15.20 (`ledger.EncodingSizes`). IXFR reads each piece twice, for its deletions and then its additions.

## What went wrong

Pieces first took the bulk lane, as a huge transaction always had. But the ordinary backlog has transactions of over 4,000
edits too. The zone's later segments outranked their pieces at the relay, and waited for them at the receiver, so at 2 Mbit/s an
island showed nothing new from 1.3 s until the last byte. The unthrottled benchmark and 300 simulated seeds passed. Every
transaction now takes the quick lane, where zones take turns anyway (08ad231), and `WorldTest` queues a backlog at a relay.

## What remains

- The node that takes a transaction, or the leader that fetches one from a primary, still holds it whole. Nothing is in the log
  by then, so running out of heap there is not repeated by a replay.
- One name's edits are never cut, and may reach 32 MiB. No test tries that on a small heap.
- A zone's first copy from a primary is still one command, of about 11 bytes a name.
- A node that restarts part-way applies the staged pieces again in one step, and issues no tickets meanwhile.
