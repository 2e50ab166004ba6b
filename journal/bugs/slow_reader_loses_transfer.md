# A slow secondary's transfer was cut

Script: `slow_reader_loses_transfer`. Found by trials of public bug reports.

**How it showed.** A client that read an AXFR at a steady 50 kB/s was closed as idle after 10 s.

**Cause.** Progress is a reply written to the socket. Linux grew that socket's buffer to megabytes, and reports room only when a third of it is free.

**Fix.** A DNS connection's send buffer is fixed at 128 KiB, which Linux doubles, and each sweep for idle connections tries a full socket again. The small buffer also keeps a signed message from waiting there past TSIG's fudge: 256 KiB take 160 s at the slowest rate that is allowed.

**Test.** `DnsServerTest.aClientThatTakesAFewRepliesIsNotIdle` fails without the bound on the buffer. It does not need the second try, which matters below about 9 kB/s.

**Cost.** One transfer moves at most about 256 KiB in a round trip: 5 MB/s at 50 ms.

## What the independent checks tried

The independent check read the change and ran the script on a busy machine. All 40,004 records arrived.
