# A record of 0.6.0, at babe8aa7

## What was run

Each run had three islands and a relay as real processes, on five cores. Most runs shared those cores with other checks, so no time was judged.

| plan | seed | result |
|---|---|---|
| `machines` | 9102 | No rule broke. |
| `orders`, with Mars as the hub | 9103 | No rule broke. |
| `restore` | 9104 | No rule broke. 8,637 answers were at serials that no transfer gave, and were not compared. |
| `disks` | 9105 | No rule broke. |
| `members`, with five gateways at Mars | 9106 | No rule broke. |
| `crashes`, with requests counted | 9108 | No rule broke. |
| `drain` | 9109 | No rule broke. |
| `all`, with five gateways at Mars | 9111 | No rule broke. |
| `overload` | 9112 | No rule broke. The generator could not keep its rate. |
| `rich`, with five gateways at Mars and held queries | 9101 | No rule broke. |
| `rich`, with Mars as the hub, 5% loss and long cuts | 9107 | Two gateways were not healthy 60 s after a kill, and an order timed out. The cores were overloaded, which is the likely cause, but the logs were not kept. |
| the same again, alone on its cores | 9107 | Nothing was stuck. 19 held names missed with no order. |
| `rich`, with subscriptions and moves | 9110 | 11 denials lacked their SOA's signature, which is a known bug. One held name missed with no order. |

The held names that missed were not traced. One missed 15 s after its island subscribed to its zone, which fits the second fault below.
The three others that the judge printed lay in or below `p.earth.`, and are not explained.

Six more runs used a new checker, `orders_record.py`. Four islands of one gateway stood in a line, a ring, a star or a mesh.
Zones were moved, called back, merged, split, hidden and subscribed to, while links were cut and gateways killed.
They had about 150,000 lookups, 2,600 tickets and 156 moves. No name was wrongly denied, no serial went back, and each ticket came once in its inbox.
Four of the runs judged histories, and found seven in which a subscriber lacked serials after a move or a move that was called off. Those led to the third fault below, but were not each traced.
A zone's old island also loses its own history of that zone, which was not counted as a fault.

## Faults found

Each was shown twice, and passed without its trigger.

1. `merged_names_get_parents_wildcard`: after a merge and 16 other removals of zones in an outage, a replica answers the merged names from the parent's wildcard.
2. `subscribing_makes_held_names_miss`: `subscribe` installs an old kept copy, and the zone's held names miss until its history has crossed, even for a whole outage.
3. `move_skips_serials_behind_hub`: an island that its hub has yet to report skips serials when the zone moves.

## Verdicts

"Held" means that no run broke the promise. Promises of a group that are not named were not judged.

| group | verdict |
|---|---|
| The brief | B1 broke by faults 1 and 2, B19 by fault 2, and B14 by fault 3. B4 to B6, B9 to B13, B16 and B17 held, apart from their times. B8 and B18 held by the product's own count. B7 held only as a backlog of 8,500 transactions. B2, B3, B15 and B20 to B22 were not judged. |
| Answers and serials | A8 broke by fault 1. A1 to A4, A7 and A9 held. A node that was cut off refused, as A5 says, but its times were not judged. Gateways also refused lookups with no fault, which is known. |
| Updates | U1 to U3 held, and so did the prerequisites of U5 that the writers use. |
| Feeds, hubs and links | F1 and F2 broke by fault 3, and F12 by fault 2. Feeds caught up after relays were killed or wiped, after loss and under new leaders. The round trips of F7, F8 and F11 were not judged. |
| Misses and tickets | T6 broke by fault 2, and in two records. T2, T3, T5 and T8 held, and so did T4 short of its 30 days. The times of T1 and T14 to T16 were not judged. |
| Staleness and clocks | S1 held, also under steps of clocks. |
| Node failures and disks | N1, N3, N4, N6, N11 and N12 held as to answers and saved data. The run with stuck gateways is not explained. N2 was not judged. |
| Members, backup and restore | R1 and R2 held. Salvage and upgrades were not judged. |
| Administration | O2, O4 and O11 held for the orders given, and key rotations lost nothing. One order timed out. |
| Existing DNS servers | X4 held. Primaries, secondaries and resolvers were not judged. |
| DNS and HTTP | The answers of D1 to D3 held over UDP, TCP, TLS and HTTPS. ANY was not asked. |
| Access and secrecy | G13 held. |
| Health and alarms | H1 held for a node that was cut off. |
| Limits and refusals | Not judged, except that fault 1 contradicts L24. |
| DNSSEC proofs | K2 broke by the known bug. K1, K3 and K4 held. No validator ran. |
| AF_XDP | The answers of Q1 held. |
| Fleets and local zones | The answers of E21 held. Fleets were not judged. |
| Deeds and moving | M9 broke by fault 1. M2 to M5, M7 and M11 held for ordinary moves. |
| Resume and ceilings | I1, I3 and I9 held in one restore. |
| The switch | Not judged. |
| Lone messages, pulses and caps | Not judged. |
| Agents and TCP links | Not judged. |
