# Routing round a failed link

## The problem

Silence was held against a party. A relay whose link to the destination had failed therefore saw no way round, though its twin had one, and
P4 waited for that link. `FailedLinkTest.lettersAndReceiptsFindAnyWayThatWorks` draws eight parties, keeps one route sound, and kills each
other direction with even odds. In 66 of 200 seeds the letters were not delivered and acknowledged within 50 hours. Now all of 500 pass.

## Options

Only the last was built. The others were dropped by reasoning.

| design | why not |
|---|---|
| avoid the link, and hand parcels back | a parcel remembers one custodian, so with two bad relays it goes to and fro and never finds a third. Every later parcel makes the same trip. |
| list the failed links in the parcel | a queue for each list, and still two long hops more for every parcel. The source cannot time its wait. |
| flood the state of links | every dead outpost becomes traffic on every link, and needs versions that survive a wiped relay and a wrong clock |
| tell only those that give or take the parcels, and have them ask again | chosen: nothing is stored, and a relay that restarts answers with an empty list, which is the withdrawal |

## When to give up on a link

A gateway's restart must not send a backlog from Mars orbit back to Earth. An outage is presumed to last as long again as it has, and the detour is taken
only if it beats that. With hops of ten minutes, an outage of five is waited out, and nothing goes to the other relay. In a lasting one, each of 400 pieces leaves
the source once for each relay, and none is sent again. For a dead island behind three near relays, each piece visits all three and rests.

Ages are counted by the link's timer, not read from the clock. A jump of 20 hours would otherwise condemn a link for 20 more.

## What is left

Gateways sort crates by replicated state, and this news is not in the log. A crate therefore still goes to the failed link, and one island's part comes back.
The simulation's outages last seconds, so a link that never returns is tested only with the post alone.
