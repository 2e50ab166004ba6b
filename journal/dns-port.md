# The DNS port

## The problem

Nearly all of a UDP lookup is kernel time, so the rest must be small and the system calls few. In a
profile at saturation, 87% of a node's samples were in the kernel and 12% in compiled Java.

## Choices

**The reply is written over the request.** The header that `recvmmsg` filled in already holds the
client's address and the local one that was asked, so `sendmmsg` takes it as it is. A miss leaves a
gap, which costs one more call.

**A batch is the unit of the fence.** It waits in its own buffers, with no copy into a queue. Spare
batches are a stack, so a lightly loaded worker keeps to two or three.

**The worker sends the next round before it answers the last batch,** so the peer replies while it
works. It reads one batch a turn and answers all that are ready. Past saturation the queue therefore
stays in the socket, where the kernel bounds it.

A worker allocates about 770 bytes a round, for the fence's messages, and that is about 13 bytes a
lookup at saturation. No other socket design was built.

**Transfers pack records themselves.** They are already in wire form, so a message is a few copies,
and dnsjava only signs it. Names in record data are not compressed, which makes the transfer
larger: 122 MB for 3.1 million records.

**A transfer is a chain of futures,** and makes a message only when the last has left. It holds no
thread, and the same code runs in a simulation.

## Measured

Three processes with the fence but no log, not pinned, on a busy shared machine. UDP figures are in
[read-fence.md](read-fence.md).

| What | Result |
|---|---|
| TCP lookups, 8 connections, `dnsperf` | 113,000 and 134,000 a second |
| signed AXFR of 3.1 million records to `kdig` | 5.0 s, and 1.5 s of the nodes' CPU |
| signed UPDATE over UDP, with a fence read in place of the commit | 46,000 and 59,000 a second |

On a whole three-node lab island, with the log and a small zone, `dnsperf -u` with 1,000 outstanding
gave 23,000, 30,000 and 25,000 durable updates a second, one serial each. Killing one node at 5,000
lookups a second on another lost none, and the slowest took 5.5 ms (one run).

## A surprise

When dnsjava signs a reply, it writes the request's original ID into the caller's array. Behind a
forwarder that changes IDs, the reply would have left with the wrong one. It is now given a copy.

## Requests of over 2,048 bytes

A worker's slots hold 2,048 bytes. A larger datagram got a bare header with TC set, and rcode 0. A client that ignores TC on an update took that for success.

Slots of 64 KiB would be 16 MiB for each batch, and would put every query on a page of its own. A second vector for the overflow costs every receive. The port already had a one-instruction
socket filter that chooses the first socket. It now has four instructions, and sends a long datagram to a second socket with a thread of its own. The lookup path lost a branch, and a flood of large datagrams fills only its own queue.
