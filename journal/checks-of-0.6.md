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
Twelve more each tried a group of mends, and every one of them found a fault that a mend had caused or missed. Each bug's file says what was tried.

The last of them had only eight minutes for these mends: `no_wait_tells_hidden_names_apart`, `renew_peers_drops_acl`, `signed_file_is_refused_its_own_signatures`, `end_of_shortened_page_is_refused` and `cancel_of_a_huge_position_hangs`.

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

## The mends after babe8aa7

These took rules 2 to 7 for zones, and the six kinds of fault in the core and the links.

Three independent checks of babe8aa7 took the feeds with [a record](promises-at-babe8aa7.md), the new rules with the hand-over, and the clients that read. They found 12 new bugs.
Eleven more each tried a group of mends, and each again found faults that a mend had caused or missed. One also tried [the claims that a fault has no fix](checking-the-limits-without-a-fix.md), and refuted several.

At about 26384dc3, on overloaded cores, 178 of the 182 scripts of earlier mends passed, and 31 of the 35 of losses. Six of the rest are in the tables of changed checks. `returning_gateway_chases_updates_for_ever` ran out of time. So did `disk_that_comes_back_outvotes_saved_update`, which lost nothing, but had a gateway still refusing after 45 s.

Seed 23 failed on working copies, with directories that never agreed. At 298f62b6 they differed only in one deed's giver, which is KW2.

| check | change | an independent check found it |
|---|---|---|
| `restore_skips_inbox_answers`, `restored_inbox_stuck_behind_expired_answers`, `restored_island_deaf_after_neighbours_rotation`, two scripts in `checks/mended`, one case of `RestoreIT` and two of `RollbackTest` | They give `resume`, for which replicas now wait. The first three fail without it, and have copies in `checks/mended`. | as strict |
| `taken_back_island_denies_moved_zone` | the same | not read |
| `resume_publishes_zone_that_neighbour_saw_hidden` | It probes a replica before `resume`, so its copy in `checks/mended` gives `serve-stale` first. | not read |
| `restore_before_primary_add_lowers_serial` | It gives the `--supersede` that the product asks for. | weaker at first; as strict once its `--replace` was back |
| one case each of `CeilingsTest`, `UnknownSitesTest`, `BranchesTest` and `FenceTest`, and the simulation's `Bars` | They expected the old behaviour. | as strict or stricter |
| `CappedLinkTest`, the expected failure of `expected_at` | Its tickets come sooner, as a silent link had come to hide the bug. | sound |
| `UpgradeFrom05IT`, the salvage after a skip | [It copied the wrong entry now and then.](tests-that-fail-now-and-then.md) | sound |
| `simulated_federations_fail` | The seeds of KC1, KC2, KW2 and KO21 are gone. Changes had reshuffled them, and each has a direct test. | weaker for KC1, whose seed was never traced |
| `SmallSiteResigningIT` | It signs once, where its script does three times. | weaker |
| `LocalZonesTest` | It has the case under an unlisted root again. | |
| `bin/test` | A release that does not build fails it. | not read; running the history checker alone was found as strict |

The given scripts of mended bugs were deleted from `checks/known`, since tests have taken their place.

## The mends after b7f7baa8

Three independent checks of b7f7baa8 took the core with [a record](promises-at-b7f7baa8.md), the connectors, and a fleet's operation. They found 21 new bugs.
Eight more each tried a group of mends, and each found a fault that a mend had caused. One mend was undone for that: the shift of a followed zone's serials, for KW4.
The mends of those faults were tried only briefly, or not at all.

[The checks that were loosened before 0.6](loosened-checks.md) have a table of their own.

| check | change | an independent check found it |
|---|---|---|
| `FailedLinkTest`, the simulation's `Requests`, `PartingTest`, `PrimaryBehindIT`, `HiddenZonesIT`, `RestorationTest`, `AstrayTest`, `SmallMachineIT` | They expected the old behaviour or sizes. | as strict, or acceptable |
| `SmallSiteResigningIT`, `CodingMemoryTest`, `site_added_again_stays_behind`, `replace_ignores_followed_serial`, `removing_the_giver_skips_serials`, `primary_removed_and_added_is_never_followed` | They ask for more. | stricter |
| `repeated_primary_add_takes_older_catalog`, `moved_catalog_member_misses_at_old_island`, `closed_suffix_holds_other_suffixes` | They follow the mended orders. | as strict |
| the simulation's `Resumption` and P5 | After two seeds failed, it gave `--no-wait`. It now does so late, and P5 excuses absent names meanwhile. | weaker at first; the present form was accepted, though its excuse ends by the product's own flag |
| `StoredBackupIT`, `StoredFolderIT`, `StoredLabSwitchIT` | They retry `upgrade` on data of 0.5. | justified, but they retried any failure; [since undone](bugs/upgrade-meets-a-restarting-gateway.md) |
| `StoredLabIT` | It failed once on a closed port, and now waits for data of 0.5 to switch. | accepted |
| `AdoptCommandTest` | One case gives `--accept-loss`. | slightly looser; since undone |
| one case of `ZoneAboveTest` | An absent name misses once before it is refused, which is the cost of KW28's mend. | accepted |
| two cases of `OneFolderTest` | They had expected the bug. | accepted |

Some lines of the README's known issues have no test that is expected to fail. Among them are most of KW19, KW29 at a partial replica, KC15, KC22, KO22, KO26, two hanging entries in a log of 0.5, and the cases that were found only by reading.

## The mends after 072ddfd9

Three independent checks of 072ddfd9 took the core with [a record](promises-at-072ddfd9.md), the repair tools with the hand-over, and rights and limits. Each covered only a small part of its field. They found a crash, and a fault in a runbook.
Another tried the mends, and found that the two for moves of followed zones each let a serial go back. Both were undone.

| scripts, on 072ddfd9 beside other work | pass | the rest |
|---|---|---|
| losses | 33 of 35 | Both have copies in `checks/mended`, as the tables above say. |
| wrong answers | 52 of 52 | |
| crashes | 20 of 21 | `xdp_replies_on_missing_queue` lacked a program. |
| stalls | 41 of 41 | |
| alarms and explanations | 7 of 7 | |
| earlier mends | 177 of 182 | Four lack `resume`, and have copies in `checks/mended`. `resolved_fails_outside_names` could not set itself up. |

### What the mends cost

`bench/worst-day --seed 80443` ran on 0.5.0 and 5deb7f73 in turn, on 32 idle cores. The first run of 0.5.0 also wrote the workload, and met the time limit, so it has two results.

| | 0.5.0 | 5deb7f73 |
|---|---|---|
| catch-up, s | 46.7, 46.5 | 46.7, 46.7, 46.6 |
| the survivors' p99, ms | 7.2, 7.0 | 7.9, 7.0, 7.2 |
| peak memory, MiB | 506, 511 | 514, 512, 524 |
| a survivor's CPU, % | 52, 49 | 61, 50, 50 |
| the killed gateway's return, s | 4.3, 3.4 | 4.8, 4.9, 4.9 |
| wrong answers, older serials and bad tickets | none | none |

Only the return is slower in every run. Its cause was not traced.

### Fresh seeds

Seeds 7100000 to 7101999 ran on 5deb7f73, in blocks of 400. The block from 7101200 ran out of heap, after two failures of the first kind below, and is not counted. **Of the other 1,600, 12 failed,** where 22 of 20,000 did on 0.5.0 with fewer invariants. None gave a wrong answer. The rest of the 20,000 were not run.

| failure | seeds |
|---|---|
| After a restore or salvage, and `serve-stale`, a fetched alias to an own name misses. [The target is absent, and the island awaits its joins](bugs/alias-misses-after-serve-stale.md). The check now allows for that. | 7100181, 7100306, 7100381, 7100656, 7100681, 7101056, 7101681, 7101882 |
| A ticket is not answered in time. The first seed [is mended](bugs/found-rate-is-forgotten-on-a-thin-link.md), and the second passes if it is given longer. | 7100280, 7101657 |
| A name still misses when the time is up. | 7100999 |
| The check's last comparison reads a damaged value, as in `check-reads-unnoticed-damage`. | 7101994 |

Five seeds of `simulated_federations_fail` had been reshuffled, and no longer showed their failures. One has a successor above. Seed 7100999 was added. These four are gone from it: 5106719, 5105700, 5101860 and 5115442. The third is KW1, which is mended and has a test. The others' kinds have none, and are not known to be mended. An independent check confirmed that the five pass, and that the script is weaker for it.

## The mends after 29a9965d

[A race in the lab](bugs/lab-kill-returns-early.md) failed CI on 29a9965d. Three independent checks of that commit took a record, the clients, and the operator's tools. They found 14 new bugs, and each has a mend.
The record had 15 runs of `rich`, with restores, rollbacks and moves, and seven with the upgrade from 0.5.0. It judged 1.3 million answers, 52,941 saved updates and 129,217 tickets, and no times. Nothing was lost beyond what restores and rollbacks allow. Three older serials were put down to a source that went back too, by their timing alone.

Eight more checks each tried a group of mends, and each found a fault that a mend had caused or missed. Two mends were undone: [a killed supersede](bugs/failed-supersede-parts-backups.md) and [a deleted private wildcard](bugs/private_names_cross_link_after_wildcard_is_deleted.md).
The last mends of salvage, in 662449c4, were only read by an independent check. Its scripts pass on them.

| check | change | an independent check found it |
|---|---|---|
| the simulation's `Blackout` | After eight seeds failed, it excuses a fetched alias to an absent own name until it gives `--no-wait`, and then demands the answer. | not loosened improperly; it trusts the product's own flag |
| `simulated_federations_fail` | Seed 7100181 passes by that change, and is gone. Seed 7200349 is new. | not read |
| `brief_address_failure_ends_ticket` | It waits until Mars has Earth's list of zones. | as strict |
| three cases of `OutsideTest` | Two expected the bug, and one mock forwards more. | as strict |
| `FollowedMoveTest` | The expected failure moved from 1,000 zones to 10,000, with the bound. | as strict |
| five new scripts of `salvage` and `skip` | They follow the advice or the refusal that the product now prints. | as strict |
| `FoundingIT`, the salvage of a damaged log | It no longer expects every damaged log to need `--leap`. | less strict, as it missed a leap with no roll call; that has a test now |

| run | commit | result |
|---|---|---|
| the 338 scripts of the six lists, on two busy cores each | 8f3bc0a7 | 327 pass. Six have copies in `checks/mended`, and two could not set themselves up, of which one passed later. Two failed by a mend of salvage that was too wide, and pass since it was narrowed. `restarts_let_old_snapshot_outvote_saved_update` lost nothing, but a gateway still refused after 60 s. That was not traced, and three more runs passed. |
| seeds 7200000 to 7200999 | 662449c4 | [One failed](bugs/names-of-both-branches.md). |
| `bin/test` in a fresh clone, on two cores | a2cea502 | It passed, in 118 minutes. |

### The last record

An independent check ran each plan once on 662449c4, after the last change to the product. Three ran side by side, on eight cores each.

| plan | answers | saved updates | tickets | faults and orders | rules broken |
|---|---|---|---|---|---|
| `all` | 230,744 | 6,414 | 7,839 | 70 | 0 |
| `restore` | 152,602 | 6,853 | 13,366 | 25 | 0 |
| `machines` | 230,818 | 5,482 | 4,047 | 24 | 0 |
| `size` | 7,855,781 | 57,668 | 19,300 | 131 | 0 |
| `rich` | 149,885 | 2,309 | 4,654 | 127 | 0 |
| `timed` | 1,516,500 | 8,306 | 7,994 | 6 | 1 |

Only `timed` judges times. It had seven refusals with no fault, which looks like KC13 and was not traced. Its warm-up had 5,926 more, and 9% of local lookups late. `size` had 1,737 such refusals, and 79% late in its worst 10 s.

The worst day was not timed again, so the cost of turning off `MergeStores` is not known.

## Leads that nobody has tried

- A host that asks for the name `*.fleet.` may make its site watch every site (`Registry.watchSites`).
- In the record `rich` with seed 9107, three held names missed with no order.
- A move that is called off while a new subscriber catches up raised a false `older-serial`.
- A second `resolver add` resets the first one's options, and may push out held names.
- `Overrides.denial` may show serial 1 at the apex of a resolver's zone.
- A sweep of the root zone may briefly drop delegated names whose parent is held whole.
- A seat that was taken over admits a folder older than a checkpoint that was offered to the other machine (`Seats.claim`).
- An island that is upgraded while it awaits `resume` may bar a replica only at its next change.
- `Feeds.Broadcast` does not pass on `hidingChanged`, which `Claims` calls on it.
- A subscriber whose disks went back, with nothing to send, applied no update for five to ten minutes.
- Loads that run at once may each take a quarter of the heap (`ZoneDifference.between`). `history` and `LaterLoads` may have no budget.
- A salvage applies a leader's uncommitted end. Its answers may take inbox numbers that the others gave to other answers. Two simulated attempts did not show it.
- A large transaction that waits its turn may outlive its client's close.
- A TLS handshake fails if the server name has a trailing dot or an underscore, or is an IPv6 address.
- A reply to `hide` may show every pattern to a token that is limited to zones.
- A `rewind` after a restore once left two adopting islands under `older-serial`.
- A refused `restore` may leave `replaced.cbor` in the live folder, and `resume` may overtake a slow gateway's knowledge of moves.
- `ZoneChanges.encode` does not count claims towards its limit, which would matter at well over 100,000.
- `MemberChanges.advance` may report success from the old list of a gateway that is cut off.
