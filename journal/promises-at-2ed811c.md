# What checked each promise of 0.4.0 (2ed811c)

*Records* are eight judged runs of three islands and a relay, with kills, pauses, cuts, power cuts on loop devices, five members, changes of members,
upgrades from 0.3.0, salvages, restores and key rotations. Names in backticks are scripts; each known one was run once, without its control.
In one record a gateway never rejoined after a salvage, because the harness took a refused `member add` (409) for done. Forced loads, which undo updates by design, were not counted as faults.
Parts 3 and 4 of the list are exceptions and disagreements, not promises.

| id | checked by | result |
|---|---|---|
| B1 | `ds_denied_before_parent_is_known`; records or loads | **broken, known**, by the script; held in the records or loads |
| B2 | `bench/worst-day --scale 0.2`; `drain` | held at that scale (p99 28 ms in the worst 10 s); full size not run |
| B3 | `bench/worst-day --scale 0.2`; `drain` | held at that scale (p99 28 ms in the worst 10 s); full size not run |
| B4 | records | held |
| B5 | records; `drain` | held there; known `thin_direct_link_starves_drain` breaks it |
| B6 | `island_behind_hub_refuses_delegated_names`; records or loads | **broken, known**, by the script; held in the records or loads |
| B7 | `thin_direct_link_starves_drain` | **broken, known**, by the script |
| B8 | timed record, by the product's own count | held |
| B9 | records | held |
| B10 | records | held |
| B11 | records | held |
| B12 | `held_signed_zone_acknowledges_older_serial`; records or loads | **broken, known**, by the script; held in the records or loads |
| B13 | records; races of `zone load`; `abandoned_load_deletes_later_update` | **broken, new**, by the script (the guide's narrow words for O2 allow it); held in the races |
| B14 | `failed_one_way_link_is_never_routed_round` | **broken, known**, by the script |
| B15 | `restore_drill_stops_original_island`; records or loads | **broken, known**, by the script; held in the records or loads |
| B16 | records | held |
| B17 | `restore_answers_ticket_twice` | **broken, known**, by the script |
| B18 | `many_confirmations_are_asked_twice`; records or loads | **broken, known**, by the script; held in the records or loads |
| B19 | `fast_origin_clock_freshens_partial_replica`; records or loads | **broken, known**, by the script; held in the records or loads |
| B20 | every lab; `drain` | held, at up to 11 processes |
| B21 | nothing | not checked |
| B22 | nothing | not checked |
| A1 | records | held |
| A2 | records | held |
| A3 | `held_signed_zone_acknowledges_older_serial`; records or loads | **broken, known**, by the script; held in the records or loads |
| A4 | records | held |
| A5 | records; four timed cuts | held: refused in 215-218 ms, answering 3-10 ms after the cut ended |
| A6 | `restore_drill_stops_original_island`; records or loads | **broken, known**, by the script; held in the records or loads |
| A7 | `own_second_suffix_hides_zone_above`; records or loads | **broken, known**, by the script; held in the records or loads |
| A8 | `ds_denied_before_parent_is_known`; records or loads | **broken, known**, by the script; held in the records or loads |
| A9 | `override_leaves_parent_denied`; records or loads | **broken, known**, by the script; held in the records or loads |
| A10 | `bench/worst-day --scale 0.2`; `drain` | held at that scale (p99 28 ms in the worst 10 s); full size not run |
| U1 | records; races of `zone load`; `abandoned_load_deletes_later_update` | **broken, new**, by the script (the guide's narrow words for O2 allow it); held in the races |
| U2 | records | held |
| U3 | records | held |
| U4 | `http2_upload_loses_its_error`; records or loads | **broken, known**, by the script; held in the records or loads |
| U5 | records | held |
| U6 | records; `large_update_breaks_signed_zone` | held |
| U7 | one transaction of a million edits | held: other updates 0.8 s at most, lookups 41 ms; the 15 s not checked |
| U8 | `compare_with_bind`; faulty zone files | held, in part |
| F1 | `failed_one_way_link_is_never_routed_round` | **broken, known**, by the script |
| F2 | `hub_lost_before_its_report_skips_serials`; `upgraded_bystander_holds_history` | nothing skipped; **known**: history is kept for good |
| F3 | nothing | not checked |
| F4 | `restore_withholds_zone_set_aside_for_good` | **broken, known**, by the script |
| F5 | `retired_hub_stops_feed_for_good` | **broken, known**, by the script |
| F6 | records | held |
| F7 | `wiped_relay_deaf_after_rotation` | **broken, known**, by the script |
| F8 | `failed_one_way_link_is_never_routed_round` | **broken, known**, by the script |
| F9 | nothing | not checked |
| F10 | nothing | not checked |
| F11 | nothing | not checked |
| F12 | records | held |
| F13 | records; `restart_after_rotation_raises_bad_bundles` | **broken, new**: a false `bad-bundles`; H2 and H3 also by known `removed_party_keeps_alarms` |
| F14 | nothing | not checked |
| T1 | records | held |
| T2 | records | held |
| T3 | `restore_answers_ticket_twice`; records or loads | **broken, known**, by the script; held in the records or loads |
| T4 | records | **broken, known** (K30): answered tickets were pending again, in four records |
| T5 | `many_confirmations_are_asked_twice`; records or loads | **broken, known**, by the script; held in the records or loads |
| T6 | `restart_forgets_use_of_held_name`; records or loads | **broken, known**, by the script; held in the records or loads |
| T7 | `answered_ticket_has_aliases_alone` | **broken, known**, by the script |
| T8 | `island_behind_hub_refuses_delegated_names` | **broken, known**, by the script |
| T9 | nothing | not checked |
| T10 | `confirmation_waits_behind_another_zone` | **broken, known**, by the script |
| T11 | nothing | not checked |
| T12 | nothing | not checked |
| T13 | nothing | not checked |
| S1 | `one_slow_clock_sets_island_back`; records or loads | **broken, known**, by the script; held in the records or loads |
| S2 | `fast_origin_clock_freshens_partial_replica`; records or loads | **broken, known**, by the script; held in the records or loads |
| S3 | `one_slow_clock_sets_island_back` | **broken, known**, by the script |
| S4 | nothing | not checked |
| S5 | nothing | not checked |
| N1 | records; races of `zone load`; `abandoned_load_deletes_later_update` | **broken, new**, by the script (the guide's narrow words for O2 allow it); held in the races |
| N2 | `update_waits_through_one_way_cut`; records or loads | **broken, known**, by the script; held in the records or loads |
| N3 | power cuts on loop devices, three and five members | held |
| N4 | `replaced_member_spends_vouched_wait` | **broken, known**, by the script |
| N5 | `damaged_zone_file_and_refill_stop_island` | **broken, known**, by the script |
| N6 | `full_disk_kills_gateway` | **broken, known**, by the script |
| N7 | nothing | not checked |
| N8 | `queued_updates_outwait_lost_majority` | **broken, known**, by the script |
| N9 | `form` on a used folder; emptied folders | held |
| N10 | nothing | not checked |
| N11 | `kill_during_member_replace_stops_island`; records or loads | **broken, known**, by the script; held in the records or loads |
| N12 | records | held |
| N13 | nothing | not checked |
| R1 | `kill_during_member_replace_stops_island`; records or loads | **broken, known**, by the script; held in the records or loads |
| R2 | `backup_under_fast_clock_cannot_be_restored`; records or loads | **broken, known**, by the script; held in the records or loads |
| R3 | `damaged_manifest_spoils_backup` | held |
| R4 | three restores, three salvages | no older serial; the size of the leap not judged |
| R5 | `second_inbox_reader_skips_answers_after_restore` | **broken, known**, by the script |
| R6 | `restore_withholds_zone_set_aside_for_good` | **broken, known**, by the script |
| R7 | salvages; `adopt_says_nothing_is_lost`; `interrupted_salvage_strands_survivor` | held |
| R8 | `restore_drill_stops_original_island` | **broken, known**, by the script |
| R9 | three records from 0.3.0; `orders_under_load` with steps back | held; a five-member island got only four of five upgraded |
| R10 | three records from 0.3.0; `orders_under_load` with steps back | held; a five-member island got only four of five upgraded |
| R11 | three restores, three salvages | no older serial; the size of the leap not judged |
| R12 | nothing | not checked |
| R13 | nothing | not checked |
| O1 | `interrupted_replace_is_half_done` | **broken, known**, by the script |
| O2 | records; races of `zone load`; `abandoned_load_deletes_later_update` | **broken, new**, by the script (the guide's narrow words for O2 allow it); held in the races |
| O3 | nothing | not checked |
| O4 | seven moves under faults | held, but for T4 |
| O5 | `plan_within_limit_is_too_large` | **broken, known**, by the script |
| O6 | nothing | not checked |
| O7 | `backup_after_rotate_is_never_heard` | **broken, known**, by the script |
| O8 | edits of tokens, keys and networks; a faulty file | held: within 1 s for a token; the known IPv6 case not run |
| O9 | `update_command_hangs_on_frozen_gateway` | **broken, known**, by the script |
| O10 | every lab; `drain` | held, at up to 11 processes |
| O11 | `removed_party_keeps_alarms` | **broken, known**, by the script |
| O12 | `long_fast_contact_carries_nothing` | **broken, known**, by the script |
| X1 | `chain_load`, `catalog_load` | held |
| X2 | `chain_load`, `catalog_load` | held |
| X3 | `member_moved_after_a_removal_vanishes`; records or loads | **broken, known**, by the script; held in the records or loads |
| X4 | records | held |
| X5 | `override_at_apex_stops_secondaries`; records or loads | **broken, known**, by the script; held in the records or loads |
| X6 | `outside_load` | held |
| X7 | `outside_load` | held |
| X8 | `preloaded_alias_target_goes_first` | **broken, known**, by the script |
| X9 | `outside_load` | held |
| X10 | nothing | not checked |
| D1 | records | held |
| D2 | `ds_denied_before_parent_is_known`; records or loads | **broken, known**, by the script; held in the records or loads |
| D3 | single queries; `compare_with_bind`; `junk_messages` | held |
| D4 | `island_behind_hub_refuses_delegated_names`; records or loads | **broken, known**, by the script; held in the records or loads |
| D5 | single queries; `compare_with_bind`; `junk_messages` | held |
| D6 | single queries; `compare_with_bind`; `junk_messages` | held |
| D7 | nothing | not checked |
| D8 | pipelined queries in the records | held; floating addresses not checked |
| D9 | `unicode_name_is_denied_over_http` | **broken, known**, by the script |
| D10 | `compare_with_bind`; faulty zone files | held, in part |
| G1 | about 2,150 calls: each call, right and zone; TSIG; outsiders | held (G4: only the refusal of a token in clear) |
| G2 | about 2,150 calls: each call, right and zone; TSIG; outsiders | held (G4: only the refusal of a token in clear) |
| G3 | about 2,150 calls: each call, right and zone; TSIG; outsiders | held (G4: only the refusal of a token in clear) |
| G4 | about 2,150 calls: each call, right and zone; TSIG; outsiders | held (G4: only the refusal of a token in clear) |
| G5 | about 2,150 calls: each call, right and zone; TSIG; outsiders | held (G4: only the refusal of a token in clear) |
| G6 | about 2,150 calls: each call, right and zone; TSIG; outsiders | held (G4: only the refusal of a token in clear) |
| G7 | about 2,150 calls: each call, right and zone; TSIG; outsiders | held (G4: only the refusal of a token in clear) |
| G8 | inboxes in the records | held; NOTIFY not checked |
| G9 | nothing | not checked |
| G10 | junk at the fence and link ports | no reply; joining the log not tried |
| G11 | nothing | not checked |
| G12 | nothing | not checked |
| G13 | `hidden_forked_zone_stays_served`; records or loads | **broken, known**, by the script; held in the records or loads |
| G14 | `restore_publishes_hidden_zone` | held |
| G15 | one renewal of peer keys under load | service went on; shutting out not checked |
| G16 | nothing | not checked |
| H1 | records; four timed cuts | held: refused in 215-218 ms, answering 3-10 ms after the cut ended |
| H2 | records; `restart_after_rotation_raises_bad_bundles` | **broken, new**: a false `bad-bundles`; H2 and H3 also by known `removed_party_keeps_alarms` |
| H3 | records; `restart_after_rotation_raises_bad_bundles` | **broken, new**: a false `bad-bundles`; H2 and H3 also by known `removed_party_keeps_alarms` |
| H4 | nothing | not checked |
| H5 | `config_edits_raise_no_alarm` | **broken, known**, by the script |
| H6 | `rolled_back_alarm_lost_at_restart` | **broken, known**, by the script |
| L1 | input at and past the limits | held for those tried |
| L2 | `waiting_inboxes_shut_out_http_lookups`; records or loads | **broken, known**, by the script; held in the records or loads |
| L3 | 2,300 connections; 300 from one address | 2,048 and 256 held; silence closed after 12.5 s, once, on busy cores; the queue not checked |
| L4 | headers, bodies, silence | held; the heap share and 300 s not checked |
| L5 | nothing | not checked |
| L6 | 1 and 4 million edits on a 1 GiB heap | held (413); 8 million not tried |
| L7 | input at and past the limits | held for those tried |
| L8 | 70 transfers | held: 64 taken |
| L9 | nothing | not checked |
| L10 | 1,001 hidden patterns; ten members | refused; the other limits not checked |
| L11 | 1,001 hidden patterns; ten members | refused; the other limits not checked |
| L12 | nothing | not checked |
