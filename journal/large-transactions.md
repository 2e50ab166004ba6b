# Large transactions and the end of a full copy

## The problem

A transaction was one command, and a command holds the state loop. `bench/huge_transaction.py` sends the whole
backlog, made up to 2.4 million edits, as one transaction through a lab of 3 + 3 nodes with 2 GiB of heap each,
while every node is asked for a new ticket every 20 ms. No ticket was issued for half a minute or more, and
the origin held an election.

All figures are single runs on a 32-core machine whose load average was 25 to 75, so the totals are slow and noisy.

| longest wait for a ticket, over an island's nodes | one command (760e356) | prepared in the background (b7bf588) |
|---|---|---|
| 2.4 million edits, origin | 33.6 to 49.7 s, one election | 0.51 to 0.67 s, none |
| 2.4 million edits, replica | 23.7 to 26.1 s | 0.42 to 0.59 s |
| 1.36 million edits, origin | 18.6 to 19.1 s | 0.24 to 0.69 s |
| full copy of 2 million names, replica | 2.2 to 2.4 s | 0.42 to 0.90 s |

| the cost, at 2.4 million edits | before | after |
|---|---|---|
| until the origin acknowledges | 54 s | 60 and 69 s |
| until every node serves it | 77 s | 89 and 100 s |
| peak memory of a node | 2.4 to 2.7 GiB | 2.1 to 2.6 GiB |

## The options

**Slices between other commands** was the first idea, and was not built. The script, the canonical order and the
hash chain each need the whole transaction sorted, so each would have become a resumable machine whose half-way
state a checkpoint has to hold or redo. The zone table would also have needed changes that no view shows.

**Preparing in the background** keeps the one commit path as it is. A draft is a pure function of a zone's
version, which never changes, and of the transaction's bytes. So every node can work it out on another thread, and
even build the next table, as a copy. The command that commits it uses that result if the zone's head is still the one
that it started from, and otherwise does the work on the spot. The result is the same either way, so nothing about
the preparation is replicated, and a restart simply begins it again. The same class serves a replica's heavy letters.

Holding back other updates of the zone is therefore only advice, which each node gives itself. A replicated lock that
answers "busy" was rejected: with two commands in flight, a retry could overtake a client's earlier update.

## What it does not fix

- A node that starts late cannot skip the work. One that was killed during the preparation issued no ticket for
  20 s, its restart included, while the other two carried on.
- The remaining half second was not profiled. The history is still one value of over 100 MB in the store.
- The heap still grows with the transaction: about 1.07 GB was live at the peak. A transaction that no node can hold
  would stop all of them at every start, so a node refuses one that its own heap could not take. Only a streaming
  draft would remove that limit.
