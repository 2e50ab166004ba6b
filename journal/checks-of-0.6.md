# The checks of the mends of 0.6

The scripts that are named here came with the lists of known bugs, or from independent checks. Those of open bugs are in `checks/known/`.

## What was run

| check | commit | result |
|---|---|---|
| the 35 scripts of losses, leaks and holes | 3f77ef5c | 34 pass. `primarys_large_ixfr_merges_serials` is wrong, and its replacement passes. |
| the 182 scripts of earlier mends | a little before 8d6753bf | 180 pass. Two lacked a program, and passed once it was installed. |
| `checks/known/run --mended` | 3f77ef5c | 41 of 41 |
| seeds 6000000 to 6000199 | a0eb36bc | all pass |
| `bench/worst-day --seed 80443`, once, beside other work | a0eb36bc | It passed: no wrong answer, older serial or bad ticket. It caught up in 47.3 s, with a survivors' p99 of 8.4 ms and a peak of 514 MiB. 0.5.0 was not timed beside it. |
| islands of one and three, from 0.5.0, under load with kills | a2a85bbb | [Nothing was lost.](changing-the-rules.md) `UpgradeFrom05IT` repeats a smaller form. |

Two seeds failed on working copies, and were not traced. Seed 23 kept `bad-letter` after a rollback at fa2b2a2d, which looks like KO21. Seed 220 met a damaged value, which looks like KT23's. Later changes reshuffled the seeds, and mended neither.

## What the independent checks found

Three checks of 0.5.0 took the core with [a record](promises-at-185f5fcb.md), the clients, and the operator's tools. They found 22 new bugs.
Eleven more each tried a group of mends, and every one of them found a fault that a mend had caused or missed. Each bug's file says what was tried.

No independent check has tried these last mends: `no_wait_tells_hidden_names_apart`, `renew_peers_drops_acl`, `signed_file_is_refused_its_own_signatures`, `end_of_shortened_page_is_refused` and `cancel_of_a_huge_position_hangs`.

## Checks that changed

| check | change | an independent check found it |
|---|---|---|
| `primarys_large_ixfr_merges_serials` | It read 240 MB from a history that keeps 16 MiB. The copy in `checks/mended` adds a stopped subscriber. | as strict; it fails on 0.5.0 |
| `unicode_owner_is_saved_as_other_name` | It took "Saved 0 transactions" for an acknowledgement. | stricter |
| `upgrade_with_own_certificates_stops_island` | It gains the step that the product now asks for. | stricter |
| one case each of `KeptUpdatesIT`, `CatalogTest`, `ResentUpdateTest`, `TextTest` and `HiddenZonesIT`, and two of `ClosedSuffixTest` | They expected the bug. | as strict or stricter |
| `HandoverTest`, a hub that has given up a zone | It gives `dismiss`, since a hub no longer gives up by itself. | as strict |
| `UnknownSitesTest`, `--no-wait` | An absent name misses until the joins are back. | as strict |
| `LocalZonesTest` | Private names are denied only once the root's list has come. | right, but narrower |
| the simulation's restore | It waits 100 ms, as the product does. | sound |
| `ConverterTest`, `SwitchedMembersIT`, `PackageIT` | new version numbers | as strict |
| `bin/test` | The history checker runs alone. | not read |

## Where a mend refuses more than a promise says

Each puts saved data or a hidden name before the letter of another promise. The changelog has the operator's step.

- O19, O22 and O23: some loads of an old export, and the first file after `--no-updates`, now need a fresh export or `--force`.
- E5: `site remove` leaves a suffix closed if a resolver, primary or catalog could fetch its names.
- R5: a lone inbox reader without `epoch` that goes back into an earlier page gets a second 409.

## What is left of the losses and leaks

These have a test that is expected to fail, and a fix left to try.

- `abandoned_large_upload_undoes_later_update` and `abandoned_nsupdate_undoes_later_update`. No fix was attempted.
- `second_export_undoes_other_edit`, the rest of KL2. It needs a mark in each export.
- `some-moves-skip-serials`, `restart_while_hidden_skips_serials` and `rebuilt-island-compares-no-papers`.
- `tail-outlives-hide`, which the mend for moves brought, and `hide-that-no-neighbour-saw`.
- `formed-again-beside-a-member-that-never-ran`, `replay-at-an-island-formed-in-the-past` and `second-reader-at-first-readers-place`.

Some lines of the README's known issues have no such test yet. Among them are KW13, KW26, KW27, the dashboard's faults, and the cases that were found only by reading.

## Leads that nobody has tried

- A gateway that has just gone back to its checkpoint may give an answered ticket for `confirm=true` (`BatchingIssuer.judge`).
- A passing read error while a lone gateway reopens its folder may count as damage until a restart (`FolderOpener.open`).
- Salvaging a member that was removed before a serial's jump may show an older serial.
- Deleting a TSIG key that `[[secondaries]]` names may leave it in force.
- A replayed UDP bundle may replace a neighbour's learnt address (`UdpConvergenceLayer.heard`).
- A stale file of several parties may revive a removed one (`isPassedOver`).
- A host that asks for the name `*.fleet.` may make its site watch every site (`Registry.watchSites`).
