# A client that left early stopped the DNS over TLS port

Script: `closed_tls_connection_hangs_dot_port`. It has no id. Found by the independent check of the clients.

**How it showed.** A client sent a query and closed without waiting for the reply. Each such client put a worker in an endless loop. Four of them, with no key, stopped the port until a restart, while `/healthz` gave 200. That breaks D11.

**Cause.** A close empties the connection's queue of replies, but not its count of unsent bytes. `TcpConnection.write` went on while that count was above zero. On plain TCP its empty write then threw. A TLS stream with nothing to write never touches the socket.

**Fix.** The loop also ends once the socket is closed.

**Test.** `DnsTlsServerTest.clientsThatLeaveBeforeTheirRepliesDoNotStopThePort` failed without it. The script passes, also with 3,000 clients that are reset.

**Cost.** None.

**A way not taken.** Setting the count to zero in the close. The worker subtracts from it outside the lock, so it could have gone below zero.

## What an independent check tried

An independent check read the connection's other loops, and ran the script with clients that close and with 3,000 that are reset. The port went on answering, and the gateway was idle. It found no fault.
