# A lone gateway checks its own zones

## The problem

Members find a wrong state by [comparing](comparing-states.md). An island of one has no peer, so a record that bad memory or a bug had changed was served for ever. The evidence was there all along.
Each whole zone's head has a digest that is updated by each change, and not recomputed from the table. It was checked only in a dispute between members.

## Options

| what a failing check does | why not |
|---|---|
| the node goes `astray`, as a member of three does | It refuses everything, and no peer will refill it. If the checkpoint is wrong too, one bad record of a replica ends the island, and no order can be given to mend it. |
| the node hides the zone from its own views | Lookups would miss, but commands read the state. Replies to other islands would still carry the wrong record. |
| `barred`, the flag of a zone with an older serial | Two subjects already set and clear it, and for an own zone it means "awaits `resume`". |
| **the node logs its finding, and a flag of its own withholds the zone** | Chosen. Lookups, tickets, transfers and replies already honour a withheld zone. The flag is a spare bit of the zone's frame, and a new copy of the zone comes without it. |

The finding is a command, since it depends on the machine. A restart replays it, also when the restart has mended the records. So the check looks at withheld zones too, and logs when one passes again.

Going back to the checkpoint is left to a restart. It could be automatic, but a machine that has just changed a record deserves an operator's look.

## Cost

A zone of 2 million names takes 0.9 s of one background thread (three runs: 1,090, 906 and 869 ms). The pause is 200 times that, so the check takes 0.5% of a core until the pause reaches its limit of ten minutes, at about 7 million names.
It writes nothing while all is well. Islands of two or more do not run it.

## What it does not find

- A wrong record is served until the next check.
- The store's rows have no digest of their own, and partial replicas are not checked.
- A bug that changes the records and the digest alike leaves no evidence. A restore, which digests each own zone anew, at first did the same; it now [checks the old digest](checking-ceilings-and-bases.md#a-restore-vouched-for-a-wrong-record).

## Tests

`LoneAuditTest` changes a record of an own zone and of a replica. On 0.4.0 nothing notices. The simulation's lone gateways run the check under all its faults, and `NO_FALSE_ALARM` would catch a wrong finding.
