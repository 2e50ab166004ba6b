# The record at 185f5fcb

Every run used the unchanged programs as separate processes. The runs shared five busy cores, so loads were light: 500 to 5,000 lookups a second at peak.

## The runs

### The first record: three islands and a relay

| run | faults and orders | result |
|---|---|---|
| `all`, seed 9101 | kills, a pause, cuts, empty and old disks, a change of members, and ten kinds of order | No rule broke. |
| `crashes`, 9102 | the plan's faults, with requests counted | No rule broke. |
| `machines`, 9103 | power cuts, slow and full disks, clock steps, AF_XDP | No rule broke. |
| `disks`, 9104 | empty, old and full disks | No rule broke. |
| `restore`, 9105 | two backups, a restore and an adoption | No rule broke. |
| `members`, 9106 | changes of members | No rule broke. |
| `drain`, 9107 | a backlog of a million edits, with kills | No rule broke. |
| `all`, 9108 | as the first, with Mars as Luna's hub and 5% loss | No rule broke. |
| `switch`, 9109 | the switch from 0.4, with kills | Two runs of 150 s had no verdict, as the load ended before Mars had switched. One of 230 s broke no rule. |
| `crashes`, 9110 | five gateways; faults just after a start, paused majorities, empty and old disks | No rule broke. |
| `timed`, 9111 | seven faults, one at a time | No rule broke. Times were not judged. |

Each run compared about 70,000 to 320,000 answers, 2,700 to 14,000 saved updates and 2,000 to 7,600 tickets, where those counts were read.

### The second record: signed zones, delegations and aliases

- With five gateways and the usual faults, one rule broke: eight denials lacked their SOA's signature. That matches the known bug `kept_signed_names_lose_their_keys`.
- With two restores of Mars, six rules broke. One is the same bug. The other five seem to have one cause. The harness showed a restored signed zone at an older serial, and Earth and Luna withheld it under
  `older-serial`, as the manual says. So the islands never agreed, 37 tickets stayed open at each, inboxes were held up for minutes, and 3,187 tickets were never confirmed in an inbox. Not every case was traced.
  That run gives no verdict on convergence or on inboxes. It drew no rollback.

### The third record: `record3/run.py`, written for this round

It adds racing RFC 2136 writers with prerequisites, signed bytes that are sent again to other gateways, pipelined updates, HTTP lists with a bad line, large transactions beside small ones,
confirmations of names that were just saved, and overrides read at every gateway. Two faults overlap. New ones are a hung disk, a disk that fails under a running process, no file descriptors,
a cut of TCP or UDP alone, 30% loss between peers, flipped bits, a new island secret, and a running member that is removed and added again.

Seven runs, on islands of one, two, three and five, checked about 30,000 saved updates, 46,000 reads and 3,500 tickets. No rule on data broke. Three runs printed a broken rule that was the harness's own:
it once starved a starting process of descriptors, misread the output of `member add`, and flagged expected log lines about an emptied folder. In the first run no override was set, and one zone's history was too long to be compared.
No forgeries were put through this checker, so its rules are less proven than the other two's.

## The promises

| group | verdict |
|---|---|
| One complete serial, and never an older one (B9 to B12, A1 to A4, A7 to A9) | They held. A few answers, at serials that no transfer gave, could not be compared. |
| Updates (B13, U1 to U5) | They held in the records, whose pauses were short. B13 and U1 **broke** after a long pause: see `paused_gateway_applies_resent_update_again.py`. |
| A signed update applies once (U9) | It held in the records, and **broke** in that script. |
| Orders (O1), and "a pause never costs a right answer" (N1) | They held in the records, and **broke** in `paused_gateway_carries_out_abandoned_order.py`. |
| Feeds (B14, F1, F2, F6, F7, F11, F12) | They held. The first judge excuses a whole transfer in a zone after an order on it, so it cannot see the known skips at a move. |
| Forks and rollbacks (F4, F14 to F19) | Only adoption after a restore was run. The rest got no verdict. |
| Tickets (B6, B16 to B18, T2 to T7) | None was lost or answered twice, but for the run that gave no verdict. Requests never outnumbered names. Some answered tickets had aliases alone, which is the known KO2. |
| Stale marks (B19, S1, S2) | They held, with a bound of 12 s. |
| Nodes and disks (N3 to N5, N11, N12) | They held. |
| A full disk keeps answering (N6) | It held for DNS queries, and **broke** for HTTP lookups and transfers: see `full_gateway_passes_health_check.py`. |
| Health checks (H1, and so N10) | H1 held at gateways that were wholly cut off. It **broke** in that script and in `removed_gateway_passes_health_check.py`. No floating address was run. |
| Members, backups and restores (R1, R2, R4 to R6, I1, I3) | They held. |
| Hiding, moves, loads, local zones and transfers (G13, O2, O4, E21, X4) | They held. |
| Proofs (K1 to K4) | They **broke**, by the known bug above. |
| The switch (V3, V6, V8 to V10) | They held in the one run with a verdict. Lookups stopped for 3.7 to 5.5 s against V4's 2 s, which is the known KO16. |
| AF_XDP (Q1) | It held. |
| Times and rates (B2, B7, B15, A5, A6, A10, N2) | There is no verdict. In the timed run no local lookup was late to two decimals, but 0.19% left the generator late, against a limit of 0.1%. Gateways refused up to a few hundred lookups a run with no fault, which is the known KC13. |
| Expiry after days, salvage, `skip`, other DNS servers, the resolver, access, limits, fleets, agents, caps, and most alarms | There is no verdict, as no run tried them. |
