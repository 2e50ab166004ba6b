# The HTTP server

## The problem

An idle node has 128 MiB in all, so the server must be small. It must also take a 213 MB upload in one call, hold long
polls, and not be hurt by clients that stall.

## The choice

The JDK's server with a virtual thread for each call adds no library. Its gaps:

- Its request timer covers the whole body, so any value that cuts off a stalled client also kills a long upload. We leave it
  off. Each thread that waits for its client has a deadline instead, and an interrupt closes the socket.
- It cannot limit connections by address before it has read the headers. So past 2,048 stalled calls the oldest is closed.
- Closing with input unread resets the connection, and a client that is still sending can lose the error that names its bad
  line. The reply is flushed first and the rest of the body is then discarded.

Metrics use only the Prometheus client's snapshots and text writer. Figures are read at each scrape, so no registry is kept.

## Measured

One process on RocksDB, with a log that is neither replicated nor synced, on a shared 32-core machine at a load of about 20.
One run each.

| Case | Result |
|---|---|
| 20,000 lookups in turn on one connection (`curl`) | 3.6 s, 0.18 ms each |
| 653,743 lines (3 million edits) in one POST, to a zone of 2 million names | 15.9 s |
| `/healthz` just after 3,000 clients stalled in their headers | 0.11 s, Python's first request included; the oldest were closed at once, the newest after 10.8 s |

We expected Nagle's algorithm to cost 40 ms a request without `nodelay`. It did not: 100 requests took 0.14 s from cold.
The option stays on for replies of several writes.

## Against a thread for each connection

`bench/interfaces --tests http`, two runs each, one after the other at a load of 31 to 43. The other server is
`io.github.robaho:httpserver` 1.0.29, which has the same API, so the trial was its jar on the class path.

| lookups/s | one connection | 64 connections | 4,000 records |
|---|---|---|---|
| the JDK's | 1,869 and 1,496 | 29,802 and 32,695 | 1,107 and 1,186 |
| the other | 2,339 and 1,595 | 54,597 and 43,117 | 1,215 and 1,243 |

It saves the dispatcher's hand-over, which shows only with many connections. We kept the JDK's: this port takes the
operator's tokens, the JDK's parser gets security updates, and our limits rest on its settings. Hosts that need the rate have DNS.

Two of the costs were ours (`e092447`). Every name and record went back through dnsjava to become text, and each lookup
set a timer, which woke another thread. Without them a large set went from 482 to 1,177 a second, and 64 connections
from 23,000 to 37,000. One connection did not move.
