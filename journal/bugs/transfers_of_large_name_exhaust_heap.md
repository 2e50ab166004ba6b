# Transfers of a large name exhausted the heap

Found by the independent check of limits. The script, and its id among the known bugs, is `transfers_of_large_name_exhaust_heap`.

**How it showed.** Forty secondaries that began an AXFR with a name of 2 MB ended a gateway of 256 MiB.

**Cause.** Each transfer holds its own copy of the name, and only their number was bounded.

**Fix.** `TransferRoom` charges each piece of an AXFR or IXFR to a quarter of the heap. A transfer whose piece does not fit ends with `REFUSED`, and its zone is notified once another has ended. The size of a piece is known only when it has been read, so a transfer that waited would hold the memory anyway.

**Cost.** A refused secondary begins again.

**Test.** `TransferRoomTest`.
