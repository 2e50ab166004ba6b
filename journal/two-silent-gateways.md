# Two silent gateways

## The problem

On five machines with two of them down, 2 to 6% of lookups were late, though the survivors had CPU to spare. A tenth of the lookups try both silent gateways, which takes 40 of their 50 ms. Our median over a network was 8 to 10 ms: up to 4 ms of gathering, a wait for the round under way, and one or two round trips.

Reading the fence showed two more faults. A round picked its peers by name, so a gateway might ask across a slow link though near peers made a majority. And any reply after 10 ms counted as lost, so on a long path every round was sent twice.

## Gathering

| option | verdict |
|---|---|
| gather for 1 ms whenever cores are idle | Cores are idle on nearly every day. It is four times the rounds, and [a round](batching-lookups.md) costs about 0.15 ms of CPU on its two gateways. By calculation that adds 11% of a core at 20,000 lookups a second. |
| **gather for 1 ms, and wait for no earlier round, while two peers are silent** | Chosen. With one silent a client has 30 ms left, which is ample. An island of three never pays, since it answers nothing with two down. |

## Peers

`PeerChoice` keeps each peer's round trip. A shorter sample replaces it, and a longer one moves it by a sixteenth, since a pause says nothing of a path. Peers within 1 ms of the nearest keep their old order, so on one switch the work is shared as before.
A peer that is passed over for its distance is asked once a second. Otherwise one bad spell would exclude it for good.

Patience is now at least 1.5 times the path. That alone would have made a death cost more: on a path of 12 ms, by calculation 35 ms, where `FailoverTest` allows 30. The old code met that only by accident, since it took every peer for slow and so asked all.
That is now the rule for paths over 5 ms.

## Results

These are `PeerChoiceTest`'s, in simulated time, with five gateways. [A run on separate machines](ten-times-apart.md) was too disturbed to tell, so **the share of late lookups with two down is not measured.**

| | before | after |
|---|---|---|
| the slowest lookup, if the next two gateways by name are 2 or 10 ms away | at least that round trip | under 0.5 ms |
| tries of a round on a path of 12 or 40 ms | two or more | one |

With two of five down, every round needs both other survivors, so a pause of one stops all. Only more gateways mend that.
