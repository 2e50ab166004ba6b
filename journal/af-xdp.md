# AF_XDP

## The problem

Three quarters of a lookup worker's time is the kernel's, and [no server on sockets](lookup-speed.md#the-generators-share) can be twice as quick as Knot.
AF_XDP hands frames to a process before the IP stack sees them. The aim is four times the better peer's rate on the worst day, and the bar for shipping it is 1.4 times our own sockets.
**At full size it held 1.44 times our sockets' rate, so it is shipped as a switch. The aim is far missed.**

## The first trial (a917f01, taken out in ec4b8bb)

`XdpSocket` is 200 lines of Java, with no library: it assembles a filter of 21 BPF instructions, maps the four rings, and copies datagrams into the
worker's usual batch and replies out of it. So the fence and the answers were the product's own, and every answer was checked. `bench/xdp-trial` in that commit puts three servers
of two cores behind three veth pairs of two queues, with eight load threads in a second network namespace.

On a veth pair, the kernel delivers a packet on its sender's processor. So *server* is the three processes' CPU, which includes delivering the replies, and *arrival* is the
soft-interrupt time of the load's processors, which a real server would pay itself. Lookups alone, at a quarter of the size, in turn, on Linux 6.18, with builds running on the guest's other half:

| | saturation, thousands a second | server µs | arrival µs | at 300,000 a second: server µs | arrival µs |
|---|---|---|---|---|---|
| AF_XDP | 959, 948, 883 | 5.3, 5.4, 5.6 | 2.1, 2.1, 2.3 | 6.4, 6.5, 6.2 | 2.4, 2.3, 2.3 |
| our sockets | 594, 591, 592 | 9.5, 9.6, 9.4 | 2.7, 2.7, 2.5 | 10.1, 10.4, 10.5 | 2.5, 2.7, 2.6 |
| NSD 4.6, one run | 505 | 11.2 | 3.0 | 13.5, and over 1% lost | 4.3 |

Counting both sides, it gains 1.6 times at saturation and 1.5 times at 300,000 a second.

**Knot's XDP mode could not be measured.** Debian's Knot 3.2.6 does not start in it on this kernel: the verifier rejects its filter with
`program of this type cannot use helper bpf_xdp_adjust_meta`.

That trial had no IPv6 and no checksums, and never ran the worst day. A calculation gave it 1.4 times there, under that time's bar of 1.5.

## The design

| question | choice | why |
|---|---|---|
| copying or not | always copying | Without it, a card draws the buffers for all of a queue's traffic from our process, so one pause would cut off the fence and the whole host. A veth pair cannot test it either. |
| where a frame goes | into the worker's usual batch, with the envelope that a socket would have given | The fence, `lookup_networks`, tickets and passing to a peer need no change. Any reply can leave by the socket: a late one, a large one, or one for which no frame is free. |
| who reads a queue | every worker reads all, under a short lock | With a queue each, all workers must run rounds at any load, and one that loses its processor strands its queue. |
| when a query arrived | the filter writes the time over our own Ethernet address | Batching and shedding need it. The helper for metadata is the one that Knot's filter was refused. |
| what the filter takes | small queries for the interface's own Ethernet and IP addresses, from ordinary sources | A host may route other people's DNS. A frame that claims to be from loopback must meet the kernel's checks, as `lookup_networks` would admit it. |
| checksums | checked and written; an unfinished one is accepted | A virtual interface delivers the partial sum that its sender left for a card. |
| memory | chunks overlap, 448 bytes apart | The kernel's least chunk is 2 KiB, so 16,384 waiting queries would lock 32 MiB. They take 7. |

`XdpIT` tells the two ways apart by the firewall's counters, with only the capabilities that `check` names.

## The worst day over veth pairs

Each queue has a kernel thread on its receiver's processors, so a server pays for its queries' arrival, and the load for the replies'.
These are days of 0af06599 at **half size**, seed 9137, `--load-only`, on Linux 6.18. Two labs ran at once on 16 processors each, the peers and ours in turn. Each rate ran once, and each failure was by lateness alone.
The guest ran nothing else, but its host withheld 1 to 10% of the processors' time. In the starred runs the generator fell behind, so a failure may not be the server's.

| | passed | failed | a survivor where it passed, % of a core | of which arrivals |
|---|---|---|---|---|
| AF_XDP | 165,000 | 215,000\*, 280,000\* | 149 | 33 |
| our sockets | 106,000 | 138,000\*, 180,000\* | 143 | 34 |
| Knot 3.2 | 110,000 | 125,000\*, 143,000 | 178 | 37 |
| NSD 4.6 | 71,000\* | 92,000, 120,000 | 157 | 34 |

AF_XDP held 1.56 times our sockets' rate on 4% more CPU. The steps are coarse, so the limits' true ratio could be from 1.2 to 2. The workers and arrivals took 9.1 µs a lookup against 16.1, and the load's side 4.3 against 6.1.
That is 1.5 times Knot. Half the size favours the peers, whose cost is their drain. Our misses failed first, by seconds. These runs are from before tickets were redesigned, and before [batches were mended for cards](batching-lookups.md#behind-a-network-card).

## At full size

These are days of 1713ecac, with [trial settings](near-the-limit.md#what-was-tried-and-left-out) on both sides that were later left out. Seed 7351, `--load-only`, six load threads.
The two ran side by side, and swapped halves of the guest. Its host withheld 2,600 s of processor time over the six days, beside 10,900 s that it gave.

| | a second | late in the worst 10 s, % | a survivor, % of a core | the workers | arrivals | the fence's probes |
|---|---|---|---|---|---|---|
| AF_XDP | 226,000 | 0.90, 0.44 | 185, 177 | 54, 54 | 38, 39 | 11, 11 |
| our sockets | 157,000 | 0.55, 0.43 | 191, 188 | 73, 73 | 40, 41 | 7, 6 |
| AF_XDP | 260,000\* | 100 | | | | |
| our sockets | 180,000\* | 100 | | | | |

So it passed twice at 1.44 times the rate, on less CPU, and it stays. The margin is thin: the two failures never left their cold start, so they show neither limit, but sockets had only 5% of their cores left.
The workers and arrivals took 8.2 µs a lookup against 14.4. The rest of a gateway costs the same either way, and is half of the whole. No peer ran on that guest.

## Where the time goes

A lone gateway at 150,000 lookups a second, at full size, on a busy machine:

| | µs a lookup |
|---|---|
| arrival: waking the queue's thread, copying the frame twice, freeing the sender's buffer | 2.7 |
| sending, and the workers' wake-ups | 1.1 |
| Java | 1.5 to 1.8 |

Half of it is arrival, most of which is the veth pair's own work and would be less with a card. Java's share is flat by `perf`: the walk 0.25 µs, finding the entry 0.16, prefetching 0.14, reading and writing frames 0.2, and nothing else over 0.15.
No one cut there would gain 5% of the whole, so none was made.

## What we had wrong

We expected several times, from figures for network cards that need no copy. No card has been tried, and that is the next thing to measure.

We first ran the queues' threads at a real-time priority, to stand for interrupts. Then a cold gateway at 200,000 a second never recovered, on sockets or by AF_XDP: each silence brought five retries, arrivals took up to 180% of two cores, and the compilers got nothing.
Linux hands a busy card to an ordinary thread for just this reason, so ours are ordinary too, with the shortest slice.
Even so, a gateway that starts cold near its limit can stay overloaded for over 20 s, as its workers outrank the compiler that would make them twice as quick.

## The change to the workers' pace was taken out

e92317da let batches grow behind a card that delivers in bursts. Over veth pairs on a busy machine it saved about 9 points, but a client with a fixed window got 24 to 38% fewer lookups.
No worst day had shown which matters more, and it changed the default path, so it waits for that run.
In the days above, the probes' thread took 11 points by AF_XDP and 3 on loopback, so that is the next thing to cut.
