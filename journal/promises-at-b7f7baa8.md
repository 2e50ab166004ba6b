# The record at b7f7baa8

Every run used the unchanged programs as separate processes. The runs shared five busy cores, so loads were light: 120 to 1,000 lookups a second at Mars.

## Finds

All three need an island whose disks go back. They came from reading the code, and the judges do not look for them. Each script failed twice, and passed its control once. Each uses islands of one gateway, and `vouch`.

| script | what happens | promises | cause, by reading |
|---|---|---|---|
| `forked_parent_denies_merged_names.py` | An origin goes back, and then merges a child zone into its parent. A subscriber drops the child, and its forked parent denies a name that exists in both histories. It did so in 30 of 30 lookups, with no stale mark. | B1, A8, F4 | `Seam.isAfter` and `Remnants.isBehind` compare sequences across a fork. |
| `fork_confirms_false_denial.py` | An origin goes back, and then saves a name. At a whole replica, a ticket with `confirm=true` is answered `nxdomain`. | T7, B6, B1 | `EarlyReplies.isReached` compares sequences across a fork. |
| `rollback_skips_later_inbox_answers.py` | An island goes back. An inbox's only reader, which sends `epoch`, never gets the answers to three tickets that were issued afterwards. The runbook's backup and restore do not bring them. They can still be fetched by ID. | B17, T3, R5, T24 | `InboxNumbers.start` takes an `after` past the end unless the island was restored. The later 409 points past the unread answers. |

In the first two, `forked-history` is raised meanwhile. All three pass if the island goes back by a restore.

## The runs

| run | faults and orders | result |
|---|---|---|
| `restore`, seed 1 | two backups, two kills, a restore of Earth and an adoption | No rule broke. |
| `restore`, 952 | the same, of Mars | No rule broke. |
| `machines`, 1 | a power cut, full and slow disks, clock steps, kills, AF_XDP | No rule broke. |
| `all`, 942 | three moves, a change of members, a whole island killed, cuts, and nine other kinds of order | No rule broke. |
| `rich`, 901 | two moves, a restore, eight kills, hiding, subscriptions | Three restarted gateways were not healthy within 60 s, all at one time. Two records then shared the cores, which is the likely cause. The one log that was read shows a slow start that ended well. No rule on data broke. |
| `rich`, 911 | a move, a restore, a rollback, 72 changes of subscription | No rule broke. |
| `rich`, 912 | three rollbacks | No rule broke. |
| `rich`, 913 | three moves, 20 kills, hiding, refills, local zones, Mars as hub | Held denials missed at Luna for about 8 s (T6, B19). Its replica was behind a `hide`, which fits the folded seam of `docs/design/feeds.md`. That is meant. It was not reproduced alone. |
| `rich`, 921 | eight overlapping restores, four of them from older backups | 2,620 tickets were lost. All were issued after the backups, which is a known issue. With those excused, no rule broke. |
| `rich`, 922 | five overlapping rollbacks, one with no restore after it | Only `rolled-back` was left at the end, as it should be with no restore. |
| `rich`, 931 | six rollbacks with no restore, 2 s of light, 5% loss | Earth withheld two adopted zones under `older-serial`, as the manual says, and the harness gave no remedy. Four rules on convergence and inboxes broke, so the run gives no verdict on those. Not each of its 470 unconfirmed tickets was traced. No answer was wrong. |
| `rich`, 932 | three overlapping rollbacks and three moves | No rule broke. |
| `rich`, 933 | five restores from older backups, two rollbacks, hiding, local zones | No rule broke. |
| `rich`, 941 | three gateways at Earth and Mars; four moves, three restores, two rollbacks, kills, pauses, cuts, old disks | No rule broke. |

Seeds 911 to 933 had one gateway an island. The ten `rich` runs compared about 545,000 answers, 13,000 saved updates and 67,000 tickets.

From 911 on, restored signed zones were signed again as the runbook says, and half of the rollbacks happened with the links cut. From 921 on, islands went back side by side and were adopted late.
From 931 on, and for 911, 912 and 921, one more rule required an answer with no stale mark to have a serial that its origin had within the bound. No forgery was put through that rule.
`overlapping-recoveries.patch` has these changes, and adds the faults `stale` and `fork`.

## The promises

| group | verdict |
|---|---|
| One complete serial, and never an older one (B10 to B12, A1, A3, A4, A7) | They held. An island's own rollback is excused. The first judge does not compare answers at serials that no transfer gave, of which one restore left 5,932. |
| No half-applied transaction (B9, A2) | They held under kills and one power cut. No drain was run. |
| No false denial (B1, A8) | They held in the records, and **broke** in the first two scripts. |
| Updates (B13, U1 to U3, U5) | They held, but for what a restore or rollback is known to lose. |
| Feeds and transfers (B5, B14, F1, F2, F12, X4) | They held. A whole transfer near an order or a recovery is excused. |
| Forks (F4, F14 to F18) | F4 **broke** in the first script. Forks were raised and adopted, and replicas then agreed, but F14 to F18 have no rule of their own. |
| Tickets (B6, B16, B17, T2 to T4, T7, R5, T24) | They held in the records, which send no `epoch`. B6 and T7 **broke** in the second script, and B17, T3, R5 and T24 in the third. |
| Stale marks (B19, S1, S2, S5), and held names (T6) | They held, with a bound of 12 s, but for the misses of run 913. |
| Nodes and disks (N1, N4, N6, N11, N12) | They held for the few faults drawn. |
| Restores (R2, R4, R6, I1, I3, I9, K13) | They held. |
| Moves, hiding and local zones (O4, M3, G13, E21) | They held. No giver or taker went back during its move, or to before it. |
| Proofs and protocol (K1 to K4, D1 to D3, D5), and AF_XDP (Q1) | They held. |
| Times and rates (B2, B3, B7, B15, A5, A6, A10, N2) | There is no verdict. Gateways refused up to about 1,750 lookups a run with no fault, most when the cores were overloaded. |
| One request a name (B8, B18, T5) | There is no verdict, as no run counted requests. |
| The switch, expiry, salvage, `skip`, other DNS servers, the resolver, access, limits, fleets, agents, caps, most alarms, and all others | There is no verdict, as no run tried them. |

## Leads

- A subscriber that goes back, and has nothing to send, applied no update and raised no alarm for 5 to 10 minutes of mission time, on a link of 0.1 s. It then raised `rolled-back` and caught up. That happened in three of three probes.
  `StreamState.showsRollback` reads only acknowledgements, and such an island gets none.
- By reading, a `confirm=true` ticket under a zone that its origin forgot is asked for again every round trip until `adopt` (`Misses.arrival`).
- By reading, an island that goes back twice to one copy loses `startedOverAt`, so its link stops under `old-epoch`.
- A rollback of a giver or a taker in the midst of a move was not tried. Nor was a rollback to before a `hide` or a `backup --supersede`.
