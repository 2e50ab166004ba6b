# Promises at 072ddfd9

Eleven records were made of three islands and a relay, as real processes. They showed no new fault that was repeated.
Up to four ran at once on six cores, so gateways were starved, each run had few faults, and no time was judged. The judges were unchanged, and their forgeries were not run again.

## Runs

| plan | gateways at Mars, Earth | faults and orders | answers | saved updates | tickets | rules broken |
|---|---|---|---|---|---|---|
| `machines` | 3, 3 | 14: power, slow and full disks, clocks, kills | 221,707 | 3,374 | 4,842 | 0 |
| `machines` | 1, 1 | 8: power, slow and full disks | 47,426 | 948 | 2,879 | 0 |
| `members` | 3, 3 | 4, with one change of members | 228,443 | 3,178 | 3,581 | 0 |
| `members` | 5, 1 | 6, with one change of members, an old and an empty disk | 114,916 | 5,186 | 2,718 | 0 |
| `disks` | 3, 3 | 3: one full, all full, one empty | 228,481 | 1,642 | 6,144 | 0 |
| `restore` | 3, 3 | one restore of Earth, 2 kills | 133,562 | 1,903 | 4,430 | 0 |
| `switch` | 3, 1 | 4 switches from 0.4, 3 kills, 56 orders | 129,392 | 2,891 | 4,633 | no verdict |
| `switch`, again | 3, 1 | 4 switches from 0.4, 5 kills, 77 orders | 143,712 | 7,562 | 3,923 | 0 |
| `rich` | 3, 3 | 28 | 108,201 | not tallied | 9,046 | 2 |
| `rich` | 5, 3 | 10 | 46,068 | not tallied | 11,812 | 1 |
| `rich` | 1, 1 | none | 53,639 | not tallied | 2,012 | 0 |

Luna always had one gateway. In all, 1,455,547 answers, 26,684 saved updates and 56,020 tickets were checked.

## Broken rules

- "The harness failed", in the first `switch`, is the harness's fault. The load ended before two islands had switched. With less else running, the plan passed.
- "Stuck", seven times in two `rich` runs, is probably the harness's fault, but that is not proven. It allows a TLS handshake one second, and the orders that it lists timed out in the handshake, on starved cores. Luna's own log called it healthy. The run that passed had both fewer processes and no faults, so it does not tell the two causes apart.
- "A held name misses with no order", once in `rich`, is not attributed. Luna answered `a.a.a.earth.` at 104.3 s, and it missed at 111.3 s. Luna had been killed at 86.7 s, and other zones were removed, refilled and hidden from 101 to 104 s. It was neither traced nor repeated.

## Verdicts

| promises | verdict |
|---|---|
| Answers and serials | Held. No wrong answer or older serial was reported. A5 and the other times have no verdict. |
| Updates | U1 and U2 held, apart from what a restore may lose. |
| Feeds and links | F1 held, and the islands agreed at the end. Link and relay faults were few, and only in `rich`. |
| Misses and tickets | T2 and T3 held. T6 has the one open case. Some tickets had aliases alone, which is known (KO2). Requests were not counted (T5). |
| Staleness and clocks | S1 held, also through four clock steps. |
| Node failures and disks | Nothing saved was lost. N2 has no verdict, nor has recovery over TLS. |
| Members, restore and upgrade | Held for two changes of members, one restore and the switch from 0.4. |
| Hiding, DNAME, delegations and proofs | Held. |
| Times, scale, access, limits, alarms, fleets, moves and other DNS servers | No verdict. |

## Leads

- Trace the held name that missed, and repeat `rich` alone, with and without TLS.
- Clients that give up a TLS handshake after a second and try again may keep a cold, busy gateway's HTTPS port overloaded.
- In the starved switch, Mars gave no answer for 57.7 s by the judge's count. In the repeat that was 2.2 s, and 5.4 s at Earth's lone gateway.
- No plan covers the automatic switch from 0.5, which is new in this version.
- Not run: `switch` and `restore` on five gateways, `restore` on one or at Mars, an old disk among three, and `rich` with moves, restores or rollbacks.
- Little of the code was read, and no test was aimed at a suspected fault.
