# What has checked each promise

The ids are those of the list of promises that was drawn from the requirements and the manual of 0.3.0. Their first letter gives the subject: B the requirements, A answers, U updates, F feeds and links, T tickets, S staleness, N nodes and disks,
R recovery, O orders, X other DNS servers, D protocols, G access, H health, L limits. All checks were made by models that had not written the code.

## A record of version 0.3.0

Three islands and a relay ran as real processes, in 17 judged records: 3.7 million answers, 128,000 more in zones with delegations and DNAME, 134,000 saved updates and 105,000 tickets. Five records had five members.
The faults were 42 spells of power cuts on loop devices, 18 clock steps, 23 spells of upgrades from 0.2, 4 salvages, 7 restores, 36 changes of keys, 9 double faults, and kills, cuts, outages, empty and old disks, with some 130 orders about zones.
Of two faults that were forged to test the new judge of delegations, it named only one. The other was not traced.

| promises | how | result |
|---|---|---|
| A1 A2 B9-B11 D1 X4 | each answer and transfer against the zone at its stated serial | held; 15,848 answers had a serial that no transfer gave, and were not compared |
| A3 A4 B12 | real-time order of serials on each island | broke twice, by known `bad_line_acknowledges_unseen_serial`; otherwise held |
| A5 H1 | 163 calls to a cut-off node | no answer given; timing not judged |
| A7 A8 D2-D4 | reference lookup (cuts, glue, DS, DNAME, wildcards, RD); 389 rounds of nested zones compared between islands | held, but for K35/K83 in moves. No loops or resolver |
| A9 O1 O2 O11 G13 | orders under load | held |
| U1-U6 B13 N12 | each step replayed against what was sent | held in records; **script: `power_cut_after_vouch_loses_saved_update`** |
| U8 | CNAME rule only | held |
| F1 F2 F4 F6 F7 F12 B4 B5 B14 | IXFR histories, final agreement | held. One further run was stopped unjudged, stuck on known `wiped_relay_deaf_after_rotation` |
| T1-T3 T6 B6 B16 B17 R5 R11 | tickets and inboxes | held |
| T4 T8 O4 | the same, with orders | K30, K83 and known `pending_ticket_refused_in_a_move` |
| T5 B8 B18 | the product's own count, one record | held at mars and luna; earth's 140 requests were not judged, as the judge does not count the tree zones' names |
| S1 S2 S5 B19 | stale marks against known replacement times | held in records; **script: `fast_origin_clock_freshens_what_a_relay_held`** |
| S3 | clock steps | no ticket or name lost; **scripts: `one_slow_clock_sets_island_back`, `backup_under_fast_clock_cannot_be_restored`** |
| N1 N4 N11 R1 | node and member faults, three and five members | held |
| N3 | majority returns after a power cut | **broke once: `refilled_member_fails_after_power_cut`** |
| R2 R4 R6, salvage | restored contents and serials | held (the judge's R2 flags were gaps in the transfers read, checked by writers' marks); see the S3 script. R7's dry run was run, not compared |
| R9 R10 | rolling upgrade under load; relay left at 0.2 | held |
| O7 | rotation with early `keys retire` | nothing lost; `bad-bundles` and `feed-rejected` are raised for a while |
| G14 | script only | **`power_cut_after_restore_publishes_hidden_zone`** |
| H3 | unexpected or lasting alarms only | a false `wrong-clock` stayed after a slow clock was corrected (one record, no script) |

**Not reached:** all times and sizes (A6 A10 B2 B3 B7 B15 N2 N13 U7 T10 T11), B20-B22, F3 F5 F8-F11 F13 F14, T7 T9 T12 T13, S4, N5-N10, R3 R8 R12 R13,
O3 O5 O6 O8-O10 O12, X1-X3 X5-X10, D5-D10, G1-G12 G15 G16, H2 H4-H6, L1-L12.

## Other checks of version 0.3.0

| promises | how | result |
|---|---|---|
| A3 A7 T3 T7 T8 | eight random runs on three islands of one gateway, with 17,000 comparisons between them | held, but for `merged_zone_is_denied_in_a_drain` and `full_resolver_refuses_ticket_for_alias` |
| D2 D3 D5 | 2,548 comparisons of an origin with whole and partial replicas | held, but for `own_ds_record_is_a_miss` |
| X1 X2 X4 X5 | Knot as an IPv6 primary, NSD as primary and secondary | 24 transfers matched; `refused_transfers_leave_nsd_behind`, `busy_zones_starve_timed_checks`, `ignored_catalog_member_is_never_taken` |
| R1 R2 R4 R9 R10 O7 O11 | restores, a salvage, changes of members, and half-upgraded islands of 0.1 and 0.2 | no loss outside the stated windows; ten other scripts, in [the table](README.md#bugs) |

## Checks of the fixes

Each group of fixes went to a check of its own, and each file in `bugs/` ends with what that tried. Every one of these checks found something, and about half of the finds were caused by the fixes.
Most of those lay between versions, or in what a fix newly kept or waited for. The unit tests and the simulation had passed on all of them.

| check | on | result |
|---|---|---|
| 14 records of kills in turn during a drain, on seven cores of a busy machine | b977165 | no older serial; 9 missed the 50 ms (K89) |
| 16 more such records, on seven cores that other work shared | e0791408 | no older serial; 6 missed the 50 ms (K89) |
| a record of restores | 67d6cb7 | every rule held |
| a record of orders, and one of all faults at once | 67d6cb7 | an inbox's entry was pending again in both (K30). In the first, the judge also took a forced load for a second application of an update |
| the 116 given scripts of bugs that are mended, in this version or an earlier one | 67d6cb7 | 115 passed. `damaged_write_ahead_file_enters_checkpoints` was refused an HTTP connection just after a restart, and passed when it was run again on a later commit |
| `bench/worst-day` at full size, once | b977165 | passed, with 20,421 tickets right |

`RestoreIT` failed once with a connection that closed before the reply to an update. Over 200,000 such calls, with split writes and on a slowed gateway, did not repeat it, and its cause is not known.

## Checks of the first fixes, at 2ed811c

| part | how | result |
|---|---|---|
| [every promise](promises-at-2ed811c.md) | eight records, with 2.7 million answers and 57,000 updates: five members, changes of members, power cuts, salvages, restores, key rotations and upgrades from 0.3.0; 2,400 loads raced against updates; 2,150 checks of access; single faults at 20,000 lookups a second | no wrong answer or older serial in the records; two new scripts. With the known bugs, 64 of 164 promises were broken, and 30 were not checked |
| links and other DNS servers | five random runs on four islands and a relay, with loss, duplicates and reordering; 480 comparisons of signed zones through BIND, Knot and NSD | held; five scripts, two of them for secondaries that mixed two histories |
| the core | a model of its own over 3,864 IXFR steps and 62,000 lookups; 73 faults; BIND as a reference | nothing lost; five lesser scripts |

The fixes that followed went to seven more checks, one of which was cut short, and again each found something. Two records then seemed to lose or repeat updates; [both were the judge's fault](record-false-alarms.md) when they were reproduced.

## Checks at 20b5094e

| part | how | result |
|---|---|---|
| mixed versions and hubs | 17 records, with 1.84 million answers, 110,533 saved updates and 94,467 tickets: islands of 0.3.0 beside new ones, changing plans and hubs, full disks, wiped relays with rotated keys, forks, moves and restores | no loss, wrong answer or older serial in the records, apart from origins that were put back on purpose; four scripts. Times, clocks, power cuts, access and limits were not judged |
| clients and connectors | four random runs, two through an upgrade; Unbound as the way out | seven scripts, all of bugs that 0.3.0 has too |
| the operator's tools | 13 random runs, with 64 restores, 35 salvages and 54 moves; data of all three earlier versions | five scripts. Not all older serials in those runs were traced |

Eleven checks of fixes ran before and after these, and again each found something. A record of all faults at 79819285 (seed 9201, 500 lookups a second) broke no rule; its times were not judged.

Of the 179 given scripts, 177 passed on ae25a8bc. K31's and the second inbox reader's failed.

These leads were seen once and not followed:

- `hiding-unknown` stayed after both a hub and its origin were restored.
- In one record, 25 tickets could not be confirmed in their inboxes. In one upgrade, 12 entries of an inbox read `pending`, probably at a gateway of 0.3.0.
- `bad-bundles` lingered without cause, and `link-lossy` cleared while 65% of packets were still lost.

## Checks at 455922ac

| part | how | result |
|---|---|---|
| [every promise](promises-at-455922ac.md) | six records, with 1.34 million answers, 60,542 saved updates and 28,774 tickets: 37 spells of power cuts, 10 of clock steps, three with mixed versions; 26 episodes of clock steps outside the lab; 7 timed faults; 1,660 checks of access | no loss, wrong record or older serial; K30 in the mixed runs; six scripts, all about clocks |
| the core | runs of up to 596 mission days through a relay, large transactions beside compare-and-swap under 26 faults, and busy zones | nothing lost; five scripts, four of them of held names that were dropped |
| connectors with the operator's tools | BIND, Knot and NSD across restores, rewinds, moves and upgrades; three gateways on IPv6 with TLS | five scripts |

These leads were not followed:

- Held names missed for about a second when a subscribed copy arrived behind the shown serial.
- After a restore with the primary down, a catalog member that was added since the backup gets the parent's NXDOMAIN.
- A `rewind` given under 0.3.0 still lets a secondary mix histories after the upgrade.
- `adopt` lists a followed zone's transactions as lost when the origin has fetched them again.
- On three starved cores, an island refused lookups for about 50 s after a power cut.
- By reading: a resent update that was applied may get REFUSED if the disk has nearly filled, and names that share a bit in `Usage` may outlive 45 days.

## Checks at 4801db56

| part | how | result |
|---|---|---|
| [every promise](promises-at-4801db56.md) | eight records by a new recorder and judge, with 300,000 answers, 17,990 saved updates and 11,996 tickets, beside BIND, Knot, NSD and a failing resolver; some 30 single probes | no loss or older serial; three scripts of wrong answers to tickets, all in 0.3.0 too |
| upgrades and runbooks | six federations upgraded from 0.1, 0.2 and 0.3, three in part during a cut; folders, backups and salvages of all three releases | the old data was whole in 9 of 9; three scripts, two of them caused by earlier fixes |
| clients and their files | 11 random runs with 50,087 answers against a model; 497 updates, 3,864 lookups and some 730 zone files against BIND; 234 variants of saved files | no wrong answer or silent misreading; three scripts, all in 0.3.0 too |

These leads were not followed:

- Held names miss for 0.3 to 1 s as a subscription's copy lands, and for about 80 ms at `zone add` or `zone remove`. One try to make that last through a blackout failed.
- `update -` fails on JSON that is spread over lines and pauses for 30 s, with a message that names no cause.
- A fresh export that edits a record which an update added is refused with the advice to edit a fresh export.
- `salvage` without `--accept-loss` rewrites RocksDB's own files. The zones were the same afterwards.
- After an upgrade from 0.1, `astray` still said that two gateways answered nothing, though they answered.
- After a restart, DNS answers up to a second before the HTTP port opens, since `Api.serve` lets the first DNS answer go first, as in 0.3.0. On busy cores that fails two given scripts, which wait only for DNS: `moved_zone_refused_for_good` and `damaged_write_ahead_file_enters_checkpoints`.
- One record whose origin ran 0.3.0 refused names in a move.

The checks of the fixes that followed left these:

- After a leap that is capped at 2^31, a secondary that lags by one update may not follow. This is arithmetic alone.
- `names drop` says that each name is served for a round trip, also where its zone is whole or gone.
- Renewing signatures that an update brought is refused as undoing that update.
- One `party add` in which two islands each gave up a suffix was refused with 409.

## The given scripts at 931cc3fa

Of the 179, 175 passed, on three cores each. `answered_ticket_has_aliases_alone`, `second_inbox_reader_skips_answers_after_restore` and `quiet_link_cost` failed, and are known issues. `long_calls_fail_health_check` needs four cores, and did not start.

## Records of the last fixes

An independent check made these while the last small fixes went in. Times were not judged.

| on | record | result |
|---|---|---|
| 721a2b13 | `all`, seed 771501: 115,110 answers, 3,487 saved updates, 5,409 tickets | no rule broke |
| db5ba333 | the second recorder: 26,883 answers, 1,910 updates, 1,497 tickets, with moves and hidings | no rule broke |
| 5810b3d5 | the same, with a restore of each island: 32,148 answers | an outside name showed its previous value once, under the leapt serial. The newer one was fetched seconds before the restore, so this is probably what a restore loses |
| bf16f4fb | `restore`, seed 771504: 85,319 answers, 3,746 saved updates | the judge called 164 updates lost, and all 164 were in the later AXFRs. A restored gateway answers a first IXFR with the whole zone, so the recorder misses the first steps. `run.py restore` gives this false alarm until it is mended |

## What the fixes cost

`bench/worst-day --scale 0.1 --seed 77` ran on an idle machine of 32 cores, for 0.3.0 and 67d6cb7 in turn. Every run passed. Each bug's file has the costs in availability.

| | 0.3.0 | with the fixes |
|---|---|---|
| the survivors' p99, ms | 7.4, 6.9, 6.7 | 7.6, 7.6, 7.3 |
| their misses at the median, ms | 10.5, 10.5, 10.5 | 11.0, 11.5, 10.8 |
| Java's time for a lookup, µs | 5.7, 4.6, 5.0 | 6.4, 5.2, 5.7 |
| an edit, µs | 4.1, 3.8, 4.4 | 4.0, 4.2, 4.1 |
| a miss, µs | 545, 660, 605 | 615, 665, 620 |
| catching up, s | 7.6, 7.5, 7.6 | 7.7, 7.7, 7.5 |
| peak memory, MiB | 274, 292, 278 | 291, 272, 276 |

At full size, for 0.3.0 and 565bfe43 in turn, all six runs passed with all 20,421 tickets right.

| | 0.3.0 | 565bfe43 |
|---|---|---|
| the survivors' p99, ms | 7.2, 6.9, 6.7 | 7.4, 6.8, 7.0 |
| their misses' p99, ms | 21.5, 23.0, 23.6 | 26.1, 24.1, 25.1 |
| catching up, s | 67.8, 67.7, 67.8 | 67.6, 67.6, 67.7 |
| peak memory, MiB | 494, 492, 497 | 499, 497, 500 |

The same ran for 0.3.0 and f1bc1dc9, which has all but the last few small fixes. Again all six runs passed, with all 20,421 tickets right. The first run of f1bc1dc9 waited longest for its host's processors.

| | 0.3.0 | f1bc1dc9 |
|---|---|---|
| the survivors' p99, ms | 7.4, 6.8, 6.9 | 7.7, 7.0, 7.2 |
| their misses' p99, ms | 23.0, 22.0, 23.0 | 30.2, 25.6, 24.1 |
| catching up, s | 67.6, 67.6, 67.6 | 67.6, 67.6, 67.6 |
| peak memory, MiB | 486, 487, 485 | 493, 498, 496 |
| a survivor's CPU, % | 49, 43, 47 | 53, 48, 46 |
| Java's time for a lookup, µs | 4.5, 3.8, 4.2 | 5.3, 4.4, 4.0 |
| a miss, µs | 540, 545, 560 | 785, 620, 580 |
| Earth's link, MB | 17.14 in each | 17.14 in each |

So the fixes cost about 10 MiB of memory and a tenth of a miss's time. The other differences are within the spread of the runs.

## Fresh seeds

At 00babdba, 4,988 of the 5,000 seeds from 600000 passed, and all ended.

| seeds | cause |
|---|---|
| 600300, 602750, 602800, 602950 | [the check read a ticket after it had expired](bugs/ticket-expired-unread.md) |
| 602563, 603029, and by their alarms 604356 and 604784 | [`witness-behind-a-hub`](bugs/witness-behind-a-hub.md) |
| 600569 | [`fast-clock-delays-start`](bugs/fast-clock-delays-start.md) |
| 600923 | [`early-question-waits-an-hour`](bugs/early-question-waits-an-hour.md) |
| 601226 | [`withheld-alarm-for-no-name`](bugs/withheld-alarm-for-no-name.md) |
| 601353 | [`foreign-zone-after-move`](bugs/foreign-zone-after-move.md) |

At 7585ff86, 1,497 of the 1,500 seeds from 700000 passed, and all ended. Twenty thousand were wanted on the final code, and were not run.

| seeds | cause |
|---|---|
| 700107, 700363 | [the model refused a leap that was needed](bugs/model_rejects_leap_past_a_lost_epoch.md) |
| 701002 | [a removed zone stayed ceded, and the members differed](bugs/removed_zone_stays_ceded_and_members_differ.md) |
