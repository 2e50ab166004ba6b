# Ordinary transfers were refused on a small machine

Found by the independent check of the fixes for memory. The script is `ordinary_ixfrs_are_refused`.

**How it showed.** At 256 MiB about 20 of 64 IXFRs of plain addresses ended with `REFUSED`. 0.5.0 served all.

**Cause.** `TransferRoom` refused any piece that did not fit a quarter of the heap.

**Fix.** A transfer waits for 2 MiB of room before it reads a piece. Only a larger piece can be refused. Waiting after the read would have held the memory anyway.

**Cost.** Secondaries that read slowly can delay the others.

**Test.** `TransferRoomTest.ordinaryPiecesWaitForRoom`.

## What an independent check then tried

An independent check ran the script, and all 64 transfers were served. With 56 secondaries reading at 2 kB/s, the transfer of a tiny zone waited, and was then served. In one run each on busy cores that took 13 s, where 0.5.0 served it at once.
