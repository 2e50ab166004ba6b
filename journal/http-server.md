# The HTTP server

## The problem

An idle node must stay under 200 MiB, and answer DNS soon after it starts. The server must also take a 213 MB upload in one call, hold long
polls, and not be hurt by clients that stall.

## The choice: Jetty

We began with the JDK's server, which adds no library. Two things ended that. With TLS it looks up each client's name before the handshake, with no
setting against it: behind silent name servers the health check timed out, and every gateway gave up the floating address. And `dig +https` and `kdig +https` speak only HTTP/2.

Jetty 12's core has both protocols, takes the JDK's `SSLContext`, and lets a handler block on a virtual thread, so no route changed. Netty would have needed our own bridge from its
events to blocking streams. We did not build that one.

One gateway pinned to two quiet cores, `wrk` on others, the two builds in turn (`697a0be` and its parent):

| | the JDK's | Jetty |
|---|---|---|
| resident, idle for 8 s, MiB | 117, 117, 118 | 129, 131, 130 |
| lookups/s, one connection | 5,414, 5,354, 6,569 | 6,563, 6,169, 6,147 |
| 64 connections, the first 4 s | 6,290, 7,276, 6,341 | 6,860, 6,584, 6,770 |
| 64 connections, the next 4 s | 10,579, 12,275, 9,830 | 16,174, 16,988, 10,309 |
| start to first DNS answer, median of 9 | 0.93 s | 1.01 s |
| the same, with HTTP started afterwards, median of 15 | 0.96 s (0.90 to 1.10) | 0.99 s (0.93 to 1.07) |

So the server now starts once the node may answer, or after 1.5 s, so that a node with no majority can still say so.

## Bytes, not counts

Limits on the number of calls did not bound the heap: 400 updates of 4.5 MB each, all under way, ended a 1 GiB gateway. Each call now charges what it holds to one budget, a quarter of the heap.

- Calls with a token have their own half, so that hosts cannot shut the operator out, nor a bulk load the hosts.
- A call past the budget is refused and does not wait. Those that hold the budget may be stalled, and a waiting call would hold its own part meanwhile.
- A fixed budget would refuse the largest stated transaction on a small machine. So one call with a token at a time is not counted.
- The machine's own `/healthz` is never charged. Otherwise a flood would move the floating address.
- Jetty spends no thread on a connection that has not sent its headers, but does keep its bytes. Past 2,048 of them the oldest is closed.

With a 256 MiB heap, one address opened 6,000 connections of each kind: stalled in 15 KB of headers, long polls, and stalled in 40 KB of body. The node's resident memory
peaked at 315 MiB, and another host's lookup took at most 21 ms.

Closing with input unread resets the connection, and a client that is still sending can lose the error that names its bad
line. So the reply is sent first, and the rest of the body is then discarded.

Metrics use only the Prometheus client's snapshots and text writer. Figures are read at each scrape, so no registry is kept.

## Earlier, on the JDK's server

A server with a thread for each connection (`io.github.robaho:httpserver` 1.0.29) gave 54,597 and 43,117 lookups a second over 64 connections, against the JDK's
29,802 and 32,695, on 32 shared cores. We did not take it: this port takes the operator's tokens, so its parser must get security updates. Hosts that need the rate have DNS.

Two of the costs were ours (`e092447`). Every name and record went back through dnsjava to become text, and each lookup
set a timer, which woke another thread. Without them a large set went from 482 to 1,177 a second, and 64 connections
from 23,000 to 37,000. One connection did not move.
