# Unfinished fragments exhausted the heap

Script: `unfinished_fragments_exhaust_heap`. Found by the independent check of memory and overload.

**How it showed.** About 360 datagrams from a sender with no key ended a gateway of 256 MiB.

**Cause.** `Reassembler` kept 512 unfinished bundles whatever their size, with their sources and extension blocks. Any 512 fragments also made it forget a neighbour's.

**Fix.** Each is charged in bytes to [a pool](../heap-budget.md) of 3 MiB. The sender that holds most, by address and claimed party, loses its oldest.
Losing the largest, as connections do, would not work: once old remains had filled the pool, each new large bundle would evict itself.

**The same mistake elsewhere.** The datagrams that wait for the link loop could take 16 MiB, all of it a stranger's. Addresses that are no neighbour's now have 2 MiB apart, and the rest take at most an eighth of the heap.

**Tests.** `ReassemblerTest` and `UdpConvergenceLayerTest.aStrangersFloodLeavesRoomForANeighbourWhileTheLoopIsBusy`. In the script the gateway now answers.

**Cost.** About 40 of the largest bundles can be unfinished at once, where 512 could. For bundles of one packet there is room for 768.

## What an independent check then tried

An independent check read the change and ran the script, which passes. It did not try a neighbour's fragments beside a flood.
