# What a nearly full disk refuses

**The problem.** A gateway or relay whose disk was nearly full took no packet. But only packets free such a disk: acknowledgements release history, and replies end tickets. So it stayed full for good.

**The rule.** A disk refuses new work first, the finishing of accepted work later, and never what frees room. `DiskRoom` names the steps, and `Admission` applies them at gateways and relays alike.

| free space | an island's own packets | others' packets |
|---|---|---|
| under the mark | all but requests | while it holds under 4,096 of that destination and priority |
| 128 MiB less | acknowledgements, subscriptions and notices | while it holds under 32 |
| under 32 MiB | the same | none |

A party names the flows that it refuses in its answer to a probe. Its neighbour routes those round it, or holds them, and probes until they are taken again. Version 0.7 reads that answer as a plain one.

## The options that lost

These were judged by reading, unless a test is named.

| option | why it lost |
|---|---|
| One lower mark for all packets | A hub's feed would fill the disk to that mark, and hang there. |
| Take acknowledgements, but go on answering no probe | A short hop sends nothing to a silent neighbour, not even an acknowledgement. |
| One flag, "full" | A relay that holds one absent island's backlog would be avoided or awaited for every island. |
| Take no custody for others past the mark | A hub or relay that is the only way would cut off all behind it. Packets that leave at once need no room. |
| Refuse a multicast packet whole, and do no more | An absent island would hold up those who share its feed. So the sender splits the refused addressees off. |
| Keep a multicast packet for the addressees that fit, and drop the rest | This was built first. [The dropped changes took minutes to come again](bugs/full_relay_drops_shared_changes.md). |
| A hub with no room for changes still writes acknowledgements | Its subscribers go by those, so they would never go round it. It reads their reports and writes none. |

## What it costs

- Each pending ticket keeps 1 KiB free for its answer. With 512 bytes, 60,900 junk names of 190 bytes were all answered, but left the disk under its mark.
- A party that is short of room carries at most 4,096 packets of a flow at a time, or 32. Bulk through it is slower.
- Its neighbours probe it, at most four times a second.
- A neighbour at 0.7 sends refused packets again each round trip, and goes round only a silent relay. So [a relay may fall silent for it](bugs/old_sender_never_goes_round_full_relay.md).

## What it leaves

The history that a zone keeps for IXFR is not given up on a nearly full disk. It is 128 MiB for an island, or 64 bytes a name for a large zone. The first version of `FillingDisksTest` filled its disks with that, and rightly stayed full.
