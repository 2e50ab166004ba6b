# One host's misses over TCP shut out other hosts

Script: `misses_over_tcp_shut_out_other_hosts`. Found by the independent check of overload.

**How it showed.** With 30,000 misses a second from one host, its gateway failed 93% of the others' TCP lookups, and refused 11% of their UDP ones.

**Cause.** The flood left the gateway behind. A TCP worker then gave its 4,096 places to whoever came, and its misses joined the queue of held names on the way to a peer.

**Fix.** [The pacing](../pace-of-the-slowest.md) keeps the gateway level. If it is behind all the same, TCP's misses have a room and a queue of their own, as UDP's had, and one address gets at most half of either room. So do those of TLS, and the queue also takes those of HTTPS. No attempt failed.

**Cost.** One resolver may have 2,048 lookups on their way through a peer, and not 4,096.

**Test.** `DnsServerTest.missesOverTcpLeaveRoomForLookupsAtANodeThatIsBehind`.
