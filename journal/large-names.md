# Large names in a small heap

## The problem

A name may own 16 MiB, and a machine of 256 MiB has a heap of 89. A name of a few MB ended such a gateway at every start. Two rounds of checks at single ways in each missed some: a replacement, a deletion, a full copy, and a gateway smaller than its leader.

## Where the heap went

By reading, and from one heap dump. N is the name's size.

| place | held | now |
|---|---|---|
| each `Node` that read the name, several of them for good | 1.5 N each | N, and let go after use. Those that need only a key or a size copy 271 bytes |
| repacking or saving its shard | its capacity, a node and the new block: up to 4.5 N | nothing; entries go from block to block |
| `ZoneBuilder` | every record of every name with over 64, as objects, until the end | 4 MiB, and 2 N while it merges packed records |
| `Guesses` | the whole nearest name, and the last edits, for good | three records |
| `Edit.before` | N as objects, only to be measured | a number |
| `Zone.at` | objects of 44 bytes for an address of 12 | the packed bytes, and 4 for each record |
| a copy that waits for its link | the name that it read last | nothing |
| the edits, the script and the step of history | all at once, each grown by halves | each is let go once the next is made |

## Options

| option | |
|---|---|
| a check for each further way in | It had failed twice. A copy cannot be refused for one zone alone. |
| stream one name's edits | A replacement of 16 MiB is one step of 48 MiB, in a format that 0.5 stores and sends whole. Not tried. |
| hold any name, and bound only its edits, inside the commands | Chosen. |

`NameRoom` is the rule: what a name owns, plus twice what it gains, fits an eighth of the heap. That sum is about the size of the largest step of history that the edit can make.
The ledger asks it whenever a draft reads or edits a name, so updates, loads, primaries and feeds all meet it. Each gateway logs its own room, and the least counts, also while that gateway is down (`MemberRooms`).
A large transaction is also checked before it is proposed, since its command alone could fill a follower's heap.

**A failed first version.** An origin died adding 5.6 MB. The dump showed 17 MB kept by a copy of another name, and 7 MB by `Guesses`.

**Reading it.** A lookup of such a name over HTTP then ended the gateway, since one call with a token may pass the calls' budget. An answer now has half of the heap, and gets 413 beyond. The gateway's own lookups, some of which run in commands, read at most 1 MiB of a set.

## Cost

- A name past the room is served and copied, but cannot be edited or deleted on that island until it has more memory. `zone remove` still works.
- A site of 256 MiB replaces at most 3.8 MB at once. For a new TTL alone it had taken 5 MB.
- A copy reads a large name again for each part, and a builder rewrites it for each 4 MiB. Speed was not measured.
- Tables are outside the heap, and still need memory. With 45 MB of large names, gateways that were told of 256 MiB peaked at 400 and 335 MiB, in one run of `names_at_the_room_of_a_small_heap`.

## A heap borrowed from the disk

A gateway that joins with less heap, or restarts with less, may have to apply entries that were logged under a larger room. One of those ended it at each start.
At the failure an addition of 15 MB was in the heap six times over, and a replacement needs twice that. [No trimming of copies](bugs/shrunk_gateway_replays_large_name.md) fits that into 89 MiB.

| option | |
|---|---|
| Find such an entry before applying it | It can come as a long command, as a short one that deletes a large name, in a feed, or as effects. Checks at single ways in had failed twice before. |
| A larger limit for every small heap | The serial collector fills what it is given, so the kernel would end the gateway instead. |
| Borrow whenever the last start did not finish | Each power cut or kill during a start would cost a file of 1 GiB and a second start. |
| **Borrow after a start that ran out of heap** | Chosen (`BorrowedHeap`). Java leaves a note as it ends. The next start maps its heap from a file in the data folder, which the kernel can page out on a machine with no swap. |

That run keeps the budgets of the small heap, so it logs the small room. It then makes a checkpoint, and starts the gateway anew.
The note is left only until the island knows the gateway's room, since a later failure has another cause.

The cost is one failed start, and two more. The loan is at most half of the free disk, so a nearly full disk can still be too small.

An independent check killed a gateway under its loan, and had a follower of three return so under load. Both came back. It found that the warm-up and the heap's trimming still went by the borrowed size, which is mended. No run had a real limit of memory, so the paging is untried.

## What is left

By reading, an origin that is asked for a name of a million small records in a signed zone still makes an object of each before it refuses (`ProvedVerdicts`). So does a primary's IXFR that touches such a name (`IxfrAdmission`, `Route`).
