# The TLS port kept only 910 connections

An independent check of 0.5.0 found it. Script: `tls_port_keeps_only_910_connections`.

**How it showed.** Past 910, each new host cost another its connection.

**Cause.** Each engine was charged the 32 KiB that a handshake may gather, for its whole life.

**Fix.** Between handshakes it is charged 8 KiB, and all that the client sent which gave no data, up to the old figure. So a client that makes it keep more pays for that.

**Test.** `DnsTlsServerTest`, with 2,048 connections. It fails without the fix.

**Cost.** None. On a real gateway, 1,000 more connections held 11.0 MB of heap, which is within what they are charged.

## What an independent check then tried

An independent check ran the script. All 1,200 hosts got answers, and none was cut off.
