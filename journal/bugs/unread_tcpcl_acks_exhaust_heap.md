# Unread TCPCL acknowledgements exhausted the heap

Script: `unread_tcpcl_acks_exhaust_heap`. Found by the independent check of memory and overload.

**How it showed.** A caller with no key sent one-byte segments on many sessions, and read nothing. A gateway of 512 MiB ended within seconds.

**Cause.** Each of 256 strangers' sessions could queue 65,536 acknowledgements, and nothing bounded the sum.

**Fix.** Before each read, a session is charged to [the budget](../heap-budget.md) for its acknowledgements, its unfinished bundle and the bytes that it is about to read.
Strangers, callers that have brought an authentic bundle, and proven neighbours each have a pool. So the size of the machine no longer matters.

**The same mistake elsewhere.** A TCPCL or STCP session allocated 128 KiB on the peer's word. A transfer kept up to 13,000 extension items, and a session a node ID of 64 KiB; both are now reduced as they are read.
Strangers could fill all 128 places of the bundles that wait for the link loop, and now have four of their own.

**Tests.** `TcpConvergenceLayerTest`: `acknowledgementsThatAreNeverReadAreCharged` and `strangersUnfinishedBundlesAreBoundedAndCostANeighbourNothing`. In the script the gateway now answers.

**Cost.** If neighbours' sessions together pass an eighth of the heap, one is closed and dialled again. That loses no packet.

## What an independent check then tried

An independent check ran the script, which passes. Backlogs of 500 kB crossed TCPCL between this version and 0.5.0 with no alarm. It did not try a neighbour beside a flood, nor STCP.
