# Lookup speed

Current figures are in [the manual](../docs/performance.md), and those of that time in [earlier figures](earlier-figures.md#lookups). The goal of twice
Knot's and NSD's rate for each core was not reached.

## Where the time goes

A profile of a saturated node on a very busy machine: 82% kernel, 15% compiled Java. `sendmmsg` was 64%
and `recvmmsg` 14%. Switching threads was 11% and waking readers 8%. The thread that replies to probes
took 1.3 of 8.6 µs a lookup, as a round covered at most 64 queries. Choosing an IP ID was 0.8% and the
route lookup about 3%, so no socket option was tried: forbidding fragments would have changed what
small paths receive, for 1%.

## Fewer rounds

The variants are in `3b84e50`, chosen by `trial.*` properties; `e8d5d5a` keeps one. Each had one run of
3 s, at a quarter of the size, with 8 load threads that slept when idle, and a worst day running on the
guest's other half. The guest waited 312 s and 91 s for its host in those two runs of 3 minutes, so the
table is weak evidence.

| Workers | Batch | Rounds at once | Longest gap µs | Saturation | CPU µs | CPU µs at 100,000/s |
|---|---|---|---|---|---|---|
| 1, no priority | 64 | 2 | 0 | 234,000 | 14.8 | 35.5 |
| 1 | 256 | 2 | 0 | 266,000 | 13.0 | 35.0 |
| 1 | 256 | 2 | 250 | 91,000 | 25.2 | 27.4 |
| 2 | 256 | 2 | 0 | 158,000 | 22.3 | generator behind |
| 2 | 256 | 2 | 250 | 200,000 | 18.8 | generator behind |
| 2 | 256 | 2 | 500 | 190,000 | 18.7 | 27.2 |
| 2 | 256 | 1 | 0 | 403,000 | 12.9 | 39.5 |
| 2 | 256 | 1 | 1,000 | 466,000 | 10.1 | 26.7 |
| 2, no fence | 256 | | 250 | 694,000 | 7.9 | 19.4 |

One round at a time did best at saturation, and a gap saved a quarter of the CPU at 100,000 a second.
So a worker now runs one round at a time unless it takes 500 µs or its batch was full, and leaves a gap
that grows with the last batch, up to 500 µs. A fixed gap would have slowed a client that asks one
question at a time. Below 40,000 a second on a worker the gap stays short, so the cost of a round for
each query remains; a longer one would cap clients with few queries outstanding.

The default went from a worker for every two cores to one for each, since one worker cannot use a
node's second core. The two were not compared on the final code.

## Priority

Workers first ran at niceness -10, with the same 300 µs slice as the thread that replies to probes. Two
faults were suspected from the table, and not isolated: saturated workers starve the compiler of a
cold node (it took half a core eight seconds into one drain), and a probe waits for a worker's slice
to end. Now the niceness is -5, and the slices are 500 and 100 µs.

## No lease

With those changes the fence cost 2% of the rate at saturation and 7% of the CPU, with ranges that
overlap. That is under the 10% at which a lease was to be built. Three islands of one node bound what
any lease could gain: little at saturation, but two thirds of the CPU at 20,000 a second.

On 7d47cf2, beside another benchmark, the cost was 15% of the rate, again with ranges that overlap. A quiet run must settle whether a lease is now owed.

## Wrong guesses

- **That a socket costs 3.7 µs a lookup,** as it did for an echo under a simpler load. Under the checking
  load it costs 6.6 µs with 6 server cores and 16 load threads, and 5.7 µs with 3 and 6. Knot and NSD
  take 10 to 12 µs, so not even the echo is twice as fast. The echo should have been measured first.
- **That waking the client explained it.** A generator that polls took the echo only from 157,000 to
  176,000 a core. It stays, for every system, as a server behind a network card wakes no client.
- **That a load thread sends 100,000 a second.** Two worst days at 400,000 with four threads measured
  only the generator. At 200,000 with four it fell behind again, with retries outnumbering lookups.

## The generator's share

28% of a saturated node's samples were in one unlock under `sock_def_readable`: waking the client. The layout had
quietly left the generator asleep in `epoll`, since it polls only when a core is left over for everything else. A
polling generator also kept its sockets in the epoll set, and now does not (`9f926c9`). This changes the method, not
the product, and helps every server alike. CPU µs a lookup at saturation, one core a node, three runs each:

| | Interisland | Knot | NSD | C echo |
|---|---|---|---|---|
| the generator sleeps | 6.2-7.5 | 9.4-9.5 | 9.0-10.8 | 5.5-5.8 |
| it polls, with no epoll | 4.7-4.9 | 6.1-7.1 | 6.9-7.6 | 3.6-3.7 |

So the better peer costs under twice what an echo does, and **no server on UDP sockets can be twice as fast here**.
Java's part of a lookup is 0.43 µs alone and about 0.7 µs in a node, a third of it cache misses.

## The kernel's share

Tried first in a C echo, and then in the product (`69dc5f1`). CPU µs a lookup, median (range):

| | C echo, 3 runs | Interisland, 5 runs |
|---|---|---|
| one socket a worker | 3.53 (3.40-3.58) | 4.69 (4.61-4.84) |
| no fragments, so no IP ID | 3.43 (3.43-3.50) | 4.74 (4.28-4.89) |
| a second socket for replies | 3.51 (3.41-3.53) | |
| both (chosen) | 3.37 (3.25-3.49) | 4.36 (4.27-4.70) |

Neither shows alone. The second socket must receive nothing, which takes a three-step filter on the port. That filter
deals queries at random, and so also lets one client socket use every worker. Replies are at most 1,260 bytes with
their headers, so forbidding fragments loses none on a path that could carry IPv6.

io_uring lost in a scratch C echo, so it was not tried in the product. One core answered three polling clients, which asked from 30,000 addresses, with a second
socket for replies. Five runs of 2 s each, in turn, on a busy machine:

| receiving | sending | CPU µs a lookup |
|---|---|---|
| `recvmmsg` | `sendmmsg` | 5.3 (4.3-6.0) |
| multishot, into a ring of buffers | `sendmmsg` | 5.2 (4.4-6.5) |
| `recvmmsg` | io_uring | 5.8 (4.7-6.2) |
| multishot | io_uring | 6.6 (6.0-7.2) |

With hundreds of datagrams a call, there are no system calls left to save.

Two faster ways were left alone. UDP segmentation would send several replies to one client socket as one packet:
a benchmark's few sockets would gain much, and 30,000 hosts nothing. `AF_XDP` needs privileges and goes round the
firewall, and Knot has it too, so the fair comparison would move with it.

## TCP

`dnsperf -m tcp` against one server of two cores, at a quarter of the size. Lookups a second, two runs each:

| connections, outstanding | Interisland | Knot | NSD |
|---|---|---|---|
| 8, 400 | 200,000 (cold), 335,000 | 68,000, 73,000 | 83,000, 84,000 |
| 100, 100 | 75,000, 100,000 | 99,000, 111,000 | 74,000, 77,000 |
| 1, 1 | 3,200, 3,400 | 9,500, 10,000 | 10,400, 11,300 |

One question at a time takes 0.3 ms, against 0.1: a round of the fence, and a wake-up for each of five threads.

That table is of two virtual threads for each connection. Since `c5528e2` a few threads each own a selector and their own rounds, as the UDP workers
do. In turns on a slower day, one question went from 0.32-0.45 ms to 0.21-0.23, which is UDP's time, and pipelined lookups doubled. What is left is the round. The rewrite
had a fault that its tests missed and a review found: a client that reset in the middle of a reply stopped the node (`66d789e`).

The JDK's HTTP server owns its threads, so the same cure does not serve it. A cheaper one was tried and not committed: two calls in `Fence` became `executeHere`,
so that the caller sends the probe and the port's thread takes the reply. Lookups a second from `wrk`, two labs each:

| | one connection | 64 connections, third burst |
|---|---|---|
| through the fence's loop (kept) | 2,400 to 2,900 | 29,000, 35,000 |
| on the callers' threads | 3,000 to 3,500 | 21,000, 17,000 |

It also puts other work on the thread that every peer's lookups wait for.

What limits the worst day is in [overload.md](overload.md).
