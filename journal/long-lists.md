# Long zone lists, and a hub's parts of a copy

## A zone list

A list was checked and taken in one command. With 200,000 new zones that command took 6.0 and 6.1 s in two runs (one-node islands in memory, on six shared cores), and the island's updates and tickets waited.

| option | |
|---|---|
| the origin sends shorter lists | The first list of an epoch is signed as a whole, and origins at 9793e0a would not. |
| check it in the background | The list that is held may change or be reloaded meanwhile, and placing the zones would still be one step. |
| store the message, and go through it in ranges of zone numbers | Chosen. The root is a hash over buckets of 128 numbers, so it can be worked out in slices too. |

There are three passes. The first changes nothing, and ends with the signature. The second ends old histories and stops the clocks of zones that are now behind. Only then does the heartbeat vouch, and the third adds the new zones.
One pass for both would not do: a rebuilt origin uses the same numbers for other zones, and a zone in a later slice would look fresh while it was behind. A zone that is listed anew keeps its place between the passes, or its names would get the parent's NXDOMAIN.

Afterwards the longest steps of the same two runs were 0.50 and 0.20 s, and all the work took 8.5 and 6.4 s, against 7.3 and 6.5 s before. The rig runs the origin's work and all background work on the same thread, so those steps include the encoding and decoding of the list.

Still whole, and in proportion to the number of zones: the origin's gathering of a list, an opening, and an order that concerns every zone, such as a change of suffixes.

## A hub's parts

Each part of a full copy was decoded on the state loop as it came, before any signature could be checked. Now a part is only stored. When the end comes and its seal fits, the zone is built in the background, one part at a time from the store.
That path existed for a node that had restarted, so the other one is deleted. The price is that the building no longer overlaps the transfer.
