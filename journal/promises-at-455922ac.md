# Each promise at 455922ac

*Records*: six runs of the project's recorder and judge (the judge unchanged), with added faults: 1.34 million answers, 60,542 saved updates and 28,774 tickets.
They had 37 spells of power cuts (ext4 on loop devices, shut down with no flush), 10 of clock steps, and 22 restarts that could change version. Three records mixed 0.3.0 and main in one island.
A lab's clock stops at its start, so backward steps in the records only froze it. *Clock runs* are two random runs on real sites, with true steps (1970 to +400 days), restarts and link cuts.

| promises | how | result |
|---|---|---|
| A1 A2 B1 B9-B11 D1 X4 | records: each answer and transfer against its stated serial | held |
| A3 A4 B12 | records: order of serials in real time; zones removed and added again; no moves | held |
| A5 H1 N8 | 4 losses of the majority; 225 calls to a cut-off node | held: refused in 213-219 ms, back in 5-12 ms, updates fail after 5.0 s. A command that throws: not checked |
| A6 B15 N2 | timed record, 5,000 lookups a second, 7 single faults | held: none late after the warm-up; silence at most 31 ms; updates and tickets at most 878 ms. Times in the other records were not judged |
| A7-A9 | records (nested zones, 1,650 overridden answers) | held |
| U1 U2 U3 B13 N12 | records: each step replayed; serials wrap | held |
| U4-U6 | records' batches and RFC 2136 updates, and updates at the wrong island | held, as far as those go; no bad lines or signed zones |
| F1 F2 F6 F7 F12 B4 B5 B14 | records: histories, link cuts, 9 relay faults, refills | held |
| T1-T3 T6 B6 B16 | records: tickets and inboxes | held |
| T4 B17 | records | 55 tickets pending again (K30), in two mixed records. The five that were traced were at islands that ran only 0.3.0. None in the records of main alone |
| S1 S5 B19 | records; scripts | held in records; **broken: `returning_gateway_counts_outage_twice`, `corrected_clock_freshens_dead_resolver`** |
| S2 S4 | clock runs; scripts | held for own zones' replicas; **broken: `corrected_clock_freshens_dead_resolver`, `corrected_clock_freshens_dead_primary_at_origin`** |
| S3 | records, clock runs, scripts | **broken: `one_fast_clock_at_start_refuses_tickets`, `clock_step_refuses_pending_ticket`, `returning_gateway_counts_outage_twice`** |
| X7 | script | held with a right clock; **broken: `corrected_clock_freshens_dead_resolver`** |
| N1 N3 N4 N11 | records: power cuts of one, two and all, also during a refill, and of lone gateways; three members only | held |
| R1 R9 R10 | records: 2 changes of members; 0.3.0 to main and back under power cuts | held; 0.1 and 0.2 not checked |
| O1 O2 O11 G13 | records: 35 loads replayed, 39 removals, 51 hidings | held; `party remove` not checked |
| O8 H5 G5 | a revoked token (0.6 s); a faulty secrets file; mode 644 | held; no secret in the alarm or log. `config-ignored` not checked |
| G1 G2 G7 | 1,516 HTTP calls that must be refused; 144 signed updates and transfers, with 9 grants; an outside address | held. `/dns-query` gives outsiders DNS REFUSED inside HTTP 200 |
| G3 G6 | unknown key, wrong MAC, wrong time; the data folder's mode | held; MAC length and backups' mode not checked |
| H3 | `gateway-down` (3.0-3.6 s) and `no-majority` raised and cleared; `wrong-clock` | **broken: `corrected_slow_clock_keeps_alarm`**; other alarms not checked |
| L1 L3 L4 L5 L7 L10 | 256 connections an address, 10 s of silence, headers, `Requester`, JSON body, 64 inbox waits, a ticket limit of 20, record and name sizes, `$GENERATE`, 1,000 hide patterns | held; the other figures of these rows not checked |

**Not checked:** B2 B3 B7 B8 B18 B20-B22, A10, U7 U8, F3-F5 F8-F11 F13 F14, T5 T7-T13, N5-N7 N9 N10 N13, R2-R8 R11-R13, O3-O7 O9 O10 O12,
X1-X3 X5 X6 X8-X10, D2-D10, G4 G8-G12 G14-G16, H2 H4 H6, L2 L6 L8 L9 L11 L12.
