# Ordinary transfers were refused on a small machine

Found by the independent check of the fixes for memory. The script is `ordinary_ixfrs_are_refused`.

**How it showed.** At 256 MiB about 20 of 64 IXFRs of plain addresses ended with `REFUSED`. 0.5.0 served all.

**Cause.** `TransferRoom` refused any piece that did not fit a quarter of the heap.

**Fix.** A transfer waits for 2 MiB of room before it reads a piece. Only a larger piece can be refused. Waiting after the read would have held the memory anyway.

**Cost.** Secondaries that read slowly can delay the others.

**Test.** `TransferRoomTest.ordinaryPiecesWaitForRoom`.
