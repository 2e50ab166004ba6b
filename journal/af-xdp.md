# AF_XDP

## The problem

Three quarters of a lookup worker's time is the kernel's, and [no server on sockets](lookup-speed.md#the-generators-share) can be twice as quick as Knot.
AF_XDP hands frames to a process before the IP stack sees them. The aim was four times NSD's rate on the worst day, and the bar for shipping it was half again over our own sockets.

## The trial (a917f01, taken out in ec4b8bb)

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

## Why it is not shipped

The worst day is not lookups alone. At its limit a survivor's two cores [go](batching-lookups.md#what-stops-it) about 110% to lookups, 38% to misses, which grow with the rate,
and 45% to work that does not. Taking 1.6 times off the first gives 1.4 times the rate. **That is a calculation:** the worst day was not run over veth. It is under the bar, and far from four times NSD.

It would also need privileges to load the filter, go round the host's firewall, and need IPv6, VLANs, checksums and routing written again. The trial sends each reply back to the station that its query came from.

## What we had wrong

We expected several times, from figures for network cards that need no copy. A veth pair has only the copy mode, in which each reply still gets a socket buffer and crosses the
client's whole IP stack on the server's processor. A card with zero-copy queues should gain more, and is the reason to try again.
