# The checks that changed for 0.5

An independent check read every test and script that was deleted, replaced, retired or altered since c1116320. It went by the diff, and compared Python by its syntax trees.
It did not run the new tests against c1116320: most need orders that 0.4.0 lacks. For those it relies on the `@KnownBug` mark or the script that failed there.

## One eased test hid a regression

In `WholeForOthersTest` the origin went back to a snapshot of memory. That had been changed to a copy of its disk, under a new leader, and the case had been listed as a limit.
With the snapshot put back, three cases that passed on c1116320 failed: a full copy replaced fetched names from the lost time, with no `forked-history`.
It was no impossible pair, since 0.4.0 asked the origin to compare. [The origin now compares again](timelines.md#what-it-found-and-what-failed), and those cases use the snapshot.
The case of a silent origin, which failed on c1116320, passes only for a copy of the disk. With a snapshot it stays in [the limits](../docs/reference/limits.md).

## What was restored

| check | what had been lost |
|---|---|
| `accept_clocks_kills_old_gateways`, `earlier_package_does_not_start`, `zone_moved_alarm_while_updates_go_on` | They were retired for mixing versions. But the package still does that until the switch, and all three pass unchanged. No other test goes back by unpacking an older package over this one. |
| the scripts in `checks/mended` | Nothing ran them. `.ci/known-bugs` now does, and fails unless they pass. |
| `UpdaterTest.norALargeOneThatWasUnderWay` | It went with format 2, though a move can still overtake a large update. |
| `SpentTicketsTest` | It went with format 3, and was the only test of which tickets are spent. |
| `MoveTest.aRestoredPartialReplicaShowsItAgainThen` | The rewrite dropped the restored partial replica whose move is called off. |
| `CrowdedMoveTest` | It no longer published the zone in the end, so a zone that could never leave would have passed. |
| `BranchesTest.aForgottenZoneStaysThoughAnotherHasComeAndGoneUnderItsNumber` | The case of `forgotten_zone_is_dropped_behind_old_hub`, with today's hub. |
| `checks/plant`, "no fence" | Its pattern had not matched since before c1116320. |

All of these pass.

## Deleted with cause

| tests | verdict |
|---|---|
| about 50 tests and classes of formats 1 to 3, of neighbours in them, and of the upgrade in place | Sound, but for those above. Tests that ran in several formats keep format 4's expectation. The steps from format 1 to 4 now have their unit tests only in the last 0.4's commit, which CI does not run. CI still opens each release's samples and upgrades its islands. |
| notes of hiding, witnesses, vetting, earlier islands, the timer of a move, `ParityTest`, `FiledVersionsTest`, `UndoneUpdatesTest` | Their code is gone. `ClosedSuffixTest`, `HiddenMoveTest`, `DeedsTest`, `LargeZoneFileTest` and `KeptUpdatesIT` check the outcomes. `MovesIT` replaces the four tests of removing a moved zone. |
| `forgotten_zone_is_dropped_behind_old_hub`, `move_over_one_way_link_waits_for_good` | The reasons for retiring them are true. |

## Altered, because the promise changed

Each follows a rule of 0.5, and is as strict under that rule.

- A `hide` since the backup no longer returns unaided. The tests repeat it before `resume`.
- A giver no longer serves its copy, a move waits for its holder, and an awaited zone no longer ends by itself.
- A load needs a base, even if it only renews signatures. A forced load no longer lets the next one through.
- A repeated signed update whose first reply is no longer true gets SERVFAIL.
- After a leap, secondaries take the whole zone until an order allows steps.
- An inbox's reader gets one 409 after a restore. No gap is allowed any more.

The copies in `checks/mended` change only the operator's steps: `resume`, `--force`, `--new`, `backup --supersede`, the 409 and `epoch`. No limit or wait in them grew.
Two change more than an order. `first_islands_list_frees_zone_hidden_in_between` cuts Luna off after it has signed, since no move passes a silent holder.
`hide_known_only_to_a_stopped_gateway` repeats the `hide`, and first checks that nothing leaves before `resume`.

## Loosened, and left so

No seed, rate, count of faults or time limit of the simulation, the history checker or the record was eased. These allowances are new.

| check | allowance | verdict |
|---|---|---|
| simulation, P5 and valid updates | excused from a restore until `resume` | Needed. `RESTORED_STAYS_SHUT` demands the miss then. |
| simulation, valid updates | a refusal at a ceiling, for a jump or at a restored island | It first lasted for the rest of the seed. It now ends once `backup --supersede` has finished, and returns only with another restore or a rollback. `CeilingsTest` has the exact rule. |
| simulation, `MOVING_ZONE_IS_NOT_DENIED` | off once the story has drawn an order to hide or publish | Wide: up to half of the seeds with a move, where it was up to a quarter. It could return once the zone is published and answered again. |
| simulation, after a `Rollback` | only five invariants are judged | No loss, since the seed's earlier checks have all passed by then. |
| history checker, with `--upgrade` | one more request for each held name, and the switch counts as a closed way | Needed, since links pause and names are asked for again. |
| the record, R4 | a restored serial must pass its ceiling and all that were shown, and not leap by 100 million | Follows the rule. |
| the record, an answered ticket that is pending again | excused if the restored backup lacks the answer | It was changed after seed 5101 failed. The check was wrong, as a restore loses those answers, and the excuse is no wider. |
| the record, a move | the operator exports again if the taker refuses the file | It was changed after seed 8411 stalled. The check was fair: an export just after `zone-moved` can lack the last updates, which the manual does not say. The taker refuses it, so nothing is lost. Raising the alarm only once the frozen version is shown would make the retry needless. |
| `PartialsTest` | a heartbeat's 20 bytes leave out the echo | Needed. Idle zones still add nothing. |
| `UpgradeIT`, `StoredFolderIT` | alarms may take a moment to clear, and three names may be asked for again | Needed. `StoredFormatsTest` keeps the exact count. |
| `StoredFormatsTest`, `StoredLabIT`, `PackageIT` | skipped in a checkout without history | New. In a shallow clone, nothing opens old data. |

## The lines that left the known issues

| ground | lines |
|---|---|
| a marked test or a script that failed on c1116320, and now passes; those of moves were rewritten for deeds | second copies and the manifest, a shown apex, a newly formed taker, two moves heard as one, a third island's `publish`, the three of rollbacks, the override, a suffix that came back, a replica restored in a move, merged names, the zone above, a zone added after the move, hidden again, the DS set, the fast clock, `primary remove`, two secondaries, both of inboxes, two round trips |
| the marked test went, and a new one asserts the refusal that takes its place | the forced first load, an island that is formed again, a serial that outran the leap |
| the same, but the outcome rests on the operator's word | the old copy after a restore from before a move, which `resume --all` still serves until the move is heard; a `hide` since the backup, even one that a stopped gateway's folder knew; a wrong `form --new` |
| the code is gone | each line that names 0.3, the wait for witnesses, and both of `hiding-unheard` |
| an impossible pair | a holder that removes a zone before it has heard of the offer. It is the owner until it signs, so that is a plain removal. |

## Two allowances were taken back

The record's operator no longer exports again, so a run stalls if it meets a stale export.
The export read the view that lookups show, while any gateway raises the alarm once it has applied the deed. It now waits for all that any gateway has applied. Delaying the alarm instead would not have covered `party list`, or `zone-awaited` at the taker.
One move in four draws hiding, in place of one in two. `MOVING_ZONE_IS_NOT_DENIED` is therefore off in up to a quarter of the seeds with a move, as it was on c1116320. The price is half as many moves with hiding.

## A script that a checkpoint outran

`damaged_blob_file_enters_checkpoints` must damage a file of values before any checkpoint has it. Its update of 24,000 records is too large for effects, and since 67815fab it makes a checkpoint due at once.
The script then had no verdict in four runs of five. It now sends 12,000 records, after which no checkpoint came in 6 s. Its waits and assertions are the same.
It passed five runs of five. With the comparison in `ValueFiles.check` taken out, it failed both runs with the original fault: the backup was accepted, and every IXFR failed.
