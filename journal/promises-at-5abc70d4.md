# Each promise at 5abc70d4

An independent check recorded real clients on three islands and a relay while nodes failed under load, and judged [the record](../checks/record/README.md) against each promise.
**No run showed a wrong answer, an older serial, or a lost update or ticket. No promise of time got a verdict.**
Up to two labs shared eight cores of a 32-core machine whose load was 34 to 118, and the generator fell behind.

## The runs

| plan and seed | faults | answers compared | updates saved | tickets |
|---|---|---|---|---|
| `size` 5201, at up to 20,000 lookups a second | 91 | 11,515,137 | 47,703 | 13,240 |
| `size` 5212, at up to 10,000 | 144 | 4,642,137 | 57,266 | 20,931 |
| `all` 5204 | 12 | 206,361 | 4,285 | 8,611 |
| `orders` 5206 | 0 | 190,958 | 3,937 | 7,201 |
| moves and hiding, under power cuts, slow disks and clock steps, 5202 | 24 | 357,956 | 6,044 | 12,447 |
| `restore` 5205 | 5 | 144,116 | 3,366 | 14,266 |
| restores, under power cuts and link cuts, 5209 | 17 | 351,014 | 11,591 | 28,743 |
| `switch` 5207 | 6 | 438,529 | 12,288 | 7,627 |
| the switch, with power cuts before and after it, 5203 | 8 | 455,299 | 11,336 | 7,894 |
| `members` 5208 | 10 | 212,301 | 4,839 | 3,023 |
| link cuts alone, with requests counted, 5210 | 2 | 106,372 | 3,983 | 2,833 |
| `timed` 5211, at up to 20,000 | 7 | 1,332,440 | 8,114 | 5,910 |
| in all | 326 | 19,952,620 | 174,752 | 132,726 |

Each `size` run had a zone of 2 million names, and drained over 3.1 million edits into it through 5% loss. The second was added because the first fell short of 100 faults.
Mars got 15.5 million UDP lookups. A client that tries several gateways can get several answers, and 18.5 million replies came by AF_XDP, on veth pairs.

| fault | of one gateway | of a whole island of three |
|---|---|---|
| kill | 37 | 9, and 10 in turn |
| power cut | 40 | 24 |
| slow disk, with an even chance of a power cut at its end | 19 | 13 |
| full disk | 17 | 9 |
| clock step, from an hour back to 400 days forward | 14 | 10, all forward and back again |
| pause | 23 | |
| partition: whole, one-way, of one pair | 12, 15, 11 | |
| empty disk; old disk; change of member | 9; 11; 12 | |

Links were cut 23 times, and the relay was killed or wiped 8 times. The orders included 16 moves (some called off), 76 hidings, 6 restores with `resume` and adoption, and 8 switches from 0.4, with 478 tickets open across them.

After the next mend, 53dd9b87, `all` 5301 and `restore` 5302 broke no rule. They do not reach the rollback that it mends, and are not in these counts.

## The promises

| promises | how | result |
|---|---|---|
| A1-A3 A7 B1 B9-B12 D1 X4 | each answer and transfer against its serial, and serials in real time, also at returning gateways | kept; of D1 only the SOA |
| A4 A8 O4, deeds | moves: no denial, no older serial, no update at the old holder | kept |
| U1-U6 U8 B13 N1 N12 | 179,550 steps of history replayed against what was sent | kept; one kind of prerequisite, of U6 only other islands' zones, of U8 only CNAME |
| F1 F2 F6 F7 B4 B5 B14 T6 | 377,347 steps read at three islands, and final agreement | kept; no hub was lost for good |
| B7 | 63,220 transactions of backlogs, each against its digest | kept, at 2 Mbit/s and 1.5 light seconds |
| F8, the link's repair | all arrived through loss and cuts, with spare repair in use | delivery kept; the round trips that it cost were **not tested** |
| T1-T4 B6 B16 B17 R5 R11 G8 | tickets and inboxes | kept; no expiry, and of G8 only whose inbox a ticket reaches |
| T5 B8 B18 | 1,389 requests for 1,783 names, by the product's own count | kept in one run, with no change of leader |
| T7 | aliases in tickets' answers | **broken, known:** 32 answers had aliases alone (`answered_ticket_has_aliases_alone`). The manual calls them `incomplete`, and the judge only counts them |
| S1 S2 S5 B19 | 10.7 million stale answers, and fresh ones against the time at which their serial was replaced | kept |
| S3 | clock steps | kept for tickets and names, and `wrong-clock` was raised |
| N3 N4 N11 R1 | power cuts, empty and old disks, changes of members | kept, on three members |
| N6 | full disks | kept: nothing lost, and all recovered |
| R2 R4, `resume` | 27 restored zones: a version since the backup, above every serial shown, and silent until `resume` | kept, with R4 as ceilings now have it |
| R10, the switch | records that began on the last 0.4 | data kept. The pause was 4.5 to 9.1 s, **over its 5 s in four of six islands**, and not judged. Earlier runs had 1.7 to 3.9 s |
| A5 H1 | 466 calls to a gateway that was cut off | kept: none was answered. The times were not tested |
| A9 G13 F12 O1 O2 O11 X8 | overrides, hiding, subscribing, loads, removals and preloads | kept; only forced loads |
| H3 D9 | no false alarm of damage, none left at the end, no unlisted status | kept in those parts |
| A6 A10 B2 B15 N2 | `timed`: no window of 10 s had late local lookups, to 0.01% | **no verdict:** 2.4% were sent over 5 ms late. In `size` whole windows were late; in 5201 the generator was up to 38 s behind |

**Not tested:** B3 B20-B22, U7, F3-F5 F9-F11 F13 F14, T8-T13, S4, N5 N7-N10 N13, R3 R6-R9 R12 R13, O3 O5-O10 O12, X1-X3 X5-X7 X9 X10, D2-D8 D10, G1-G7 G9-G12 G14-G16, H2 H4-H6, L1-L12.

The judge could not compare 4,497 answers, whose serials no transfer gave before a restore, move or removal. For the same reason it excused 50 saved updates.
About 16,000 lookups were refused while no fault struck their island, half of them in 5201. In that run Mars also gave no answer for about 30 s, while and after its gateways were killed in turn.
The record's operator follows the manual and never rolls a whole island back. So it met none of the losses and wrong answers that reading and the simulation found meanwhile.

## Can the judge fail?

- `forge.py` caught 19 of 19 forgeries in run 5210. In earlier records it caught three new ones: a backlog's wrong bulk, an answer before `resume`, and an update at a zone's old holder.
- With every `fsync` made to do nothing, one power cut broke six rules, with three updates lost. So the power cuts do drop unsynced writes.

## Is it as strict as its first version?

The two were compared line by line, and both judged four records of 91ac45b1. They differed only on R4, in one case.

| difference | judgement |
|---|---|
| IXFR answered with the whole zone | The same rule. The clients now also read a restored zone's first steps, and fewer lost updates are excused. Both versions accept a whole zone at any time after a restore or an order on that zone; `size` has neither |
| a load's step; gaps in a restored inbox; `resume`; a backlog's bulk | stricter |
| a restored serial | Weaker in the leap, as the promise now is: a second restore raised `mars.` by 49 less than 100 million, which the first version rejects. It must now also pass every serial shown |
| an answered ticket that is pending again | Weaker only if a restore took that answer back, which a backup cannot avoid |

## Failures before this commit

| run | what it was |
|---|---|
| `size` 4106: one step's bulk differed | The workload drew an address that the name still had. The digests differed by exactly that record. The workload now repeats none, and the rule is unchanged |
| moves, 4109: `bad-config` at the end | A true alarm. The record's operator broke a list of several lines in a config |
| the first `size`: no gateway started after a power cut | `ip netns exec` copies the mounts, and so kept the dead file system alive. The generator now enters by `nsenter` |
| the switch with AF_XDP: no start | A mild bug: [`check_passes_new_key_before_switch`](bugs/check_passes_new_key_before_switch.md) |
