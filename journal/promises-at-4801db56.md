# Each promise at 4801db56

*Tree records*: eight runs (and a short ninth, left out of the counts) of a new recorder and judge on three islands and a relay, with 300,000 answers, 17,990 saved updates and 11,996 tickets. The zones had delegations, DNAME, wildcards, DS and alias loops.
BIND was a primary (a signed zone and a catalog), BIND, Knot and NSD were secondaries, and a mock resolver failed at random. The faults were kills, pauses, empty disks, flipped bits and link cuts, with 7 restores, 8 moves, hidings, new keys and plans.
Two records began on 0.3.0 and upgraded under load. The judge flagged answers that were forged to test it. *Project records*: one run of `all` and one with full and old disks. *Probes*: single trials on two islands of one gateway. Times were judged only on the worst day.

| promises | how | result |
|---|---|---|
| A1-A3 A7 B1 B9-B12 D1 X4 | both kinds of record: each answer and transfer against its serial, and serials in real time | held |
| A4 A9 G13 O1 O2 O11 F12 | project record | held |
| A8 D2-D5 | tree records, against a reference lookup | held, but for moves (T8) |
| U1 U2 U3 U8 B13 N1 N4 N12 | records; 1,272 refusals by the DNAME rule | held; of U8 only the CNAME and DNAME rules |
| F1 F6 F7 B4 B5 B14 T6 | histories and final agreement | held |
| T1-T4 B6 B16 B17 R5 G8 | tickets and inboxes | held; NOTIFY from a stranger not checked |
| T7 | 2,160 confirmations; scripts | **broken: `confirm_below_new_delegation_is_denied`, `confirm_in_merged_zone_is_denied`** |
| T8 O4 | 8 moves out and back; script | **broken: `move_of_unheard_zone_refuses_tickets`** |
| S1 S2 S4 S5 B19 X7 | 238,595 ages against the time at which the serial was replaced | held |
| X1 X2 X5 X10 | 3,900 transfers, 915 of the signed zone | held; Knot and NSD as secondaries only |
| X3 | members came and went | held; a removal was held as documented after many departures |
| X6 X9 | 33,564 outside answers against what the resolver said | held on main. An origin at 0.3.0 gave up failing names (known). After a restore of the origin, an older address showed twice under a newer serial (C8) |
| N5 | 22 flipped bits, in stopped and running gateways | held |
| N6 T12 | project record with 4 spells of full disks | held |
| O5 O7 | new plans and rotations under faults | held; no plan ran out, and no take-back |
| F9 G11 | 45,000 datagrams on the link ports | BPv7, at most 1,419 bytes. No planted record text was seen in clear in the two records that told it from party names. Rates and forgery not checked |
| A10 B2 B7 B15 | `bench/worst-day` at a tenth of the size, 20,000 lookups a second, by its own checker | passed once; not at full size |
| B8 B18 T5 | probe: 10,000 addresses, one name, a restart | held: one request, by the product's own count |
| T10 | probe: one name behind another host's 20,000 | held |
| U7 | probe: 500,000 edits beside small updates | no verdict: the longest wait was 0.6 s, and 1.9 s on overloaded cores |
| F4 F14 H6 R2-R4 R6 R8 R11 R12 | probes: a fork, restores, a forming by mistake; 21 backups under load | held; `form --rebuilt` not checked. R12 only for an entry before the checkpoint |
| R7 | probes | the dry run of `adopt` held. That of `salvage` rewrites RocksDB's own files, and the zones were the same afterwards |
| R9 R10 | tree records from 0.3.0 | held; 0.1, 0.2 and going back not checked |
| N9 O3 O6 O9 D6-D10 | probes | held; statuses 0 to 4, pipelining, 104 error replies and one faulty file only |
| G9 G10 G12 G14 G15 | probes | held; of G9 the hash, of G10 the silence, and of G15 a renewal on one gateway |
| L2 L8 | probes: 70 slow transfers, and junk | held |
| O10 B20 | the labs of the records | held, at this size and with no skipped time |
| H2 | all gateways agreed at the end of each tree record | held; status 5 not checked |

**Not checked:** B3 B21 B22, A5 A6, U4-U6, F2 F3 F5 F8 F10 F11 F13, T9 T11 T13, S3, N2 N3 N7 N8 N10 N11 N13, R1 R13, O8 O12, X8, G1-G7 G16, H1 H3-H5, L1 L3-L7 L9-L12.
Random bytes at the link port raise no `bad-bundles`, which the code intends, so that probe says nothing of F13.
The ninth record, whose origin still ran 0.3.0, also refused names in a move. That was not traced.
