# After `primary remove` and `primary add`, a restored island never follows the zone again

Script: `primary_removed_and_added_is_never_followed`. Found by the independent check of the fixes to followed zones. Its wrong answer is [ended by a refusal](#the-order-is-now-refused). The zone is still not followed: a first fix was undone, and so was [a second](#a-second-fix-that-was-undone).

**How it showed.** At an island that was once restored, `primary remove` raised a zone's serial by 100 million and did not say so. The same `primary add` then failed under `primary-behind` (X1). `--drop` does not help. The ways out are `rewind`, which shows an older serial, or a jump of the primary's serial.

**Cause.** [The fix that made followed zones leap](restore_before_primary_remove_lowers_serial.md) leaps at the order, though the island has yet to number a change.

**A failed attempt.** Leaving out the leap for a zone that was first followed after the restore passes the script. But serials repeat if the lost time held the same orders, so it was not kept.

**A fix that was undone.** cf7a9105 and 9277bd9c noted the leap at the order, and made it with the zone's first change. The script passed. An independent check then showed three wrong answers that the leap at the order does not have:

| script | what went wrong |
|---|---|
| `repeated_takeover_keeps_older_serial` | A quiet zone stayed at the older serial, and NSD went on serving the lost records, with no alarm. |
| `move_loses_a_waiting_leap` | A move before the first change lost the leap. Serials were used again, and NSD mixed two histories for good. |
| `leap_waits_though_a_later_serial_was_told` | A replica refused the zone under `older-serial` until it changed. |

The bug itself raises an alarm and has a cure, so the leap at the order is back. The first row holds against any leap that waits: the island cannot tell a repeated takeover from a first one.

**An independent check of the fix reports:** "The script passes, and the first change leapt by RFC 2136, batch, load, large load and signed load, after a second restore, a salvage or a late neighbour, and on three gateways. But the deferral caused three new bugs: a move loses the leap and a secondary mixes histories, repeating the order no longer mends the serial, and the leap waits though a later serial was told."

**An independent check of the fix reports:** "With the waiting leap undone, the serial leapt at the order in all three scripts that had shown its faults. One failed once because NSD had not fetched the zone within 20 s; NSD doubles its wait after each failed try, and with its retry time capped the script passed."

`primary remove` now prints the new serial, and what a primary must do (KW4, `CeilingsIT.theLeapOfAZoneThatIsTakenOverAfterARestoreIsPrinted`). For the rest see [the argument](../limits-without-a-fix.md#after-a-restore).

## What an independent check then tried

An independent check took a zone over after a restore. The order printed the serial that hosts then got.

## A second fix that was undone

This was the design of 624365d5. The leap stays, but no longer counts against a primary. The island notes the serials that each leap passes over. A primary among them is judged as if there had been no leap, and if it is followed, its serials are raised by the leap. That also frees a `primary add` that is repeated after a plain restore or a rebuilding.

| option | verdict |
|---|---|
| Shift any primary that is behind by at most the leap | A primary with an export from after the leap, but before the last updates, would replace those updates. So its serial must also lie below the leap's end. |
| Shift for good | A zone could never be signed again. So the shift ends when the primary passes the zone's serial, or at `rewind ZONE`. That order first ended it only under an alarm, which `restore_before_primary_add_lowers_serial` showed. |
| End it during the comparison after a restore too | The lost life may have shifted that very serial. |

The script passed. An independent check then found three faults of the shift:

| script | what went wrong |
|---|---|
| `shift_hides_primary_that_went_back` | A shifted serial was compared with the replaced folder's unshifted one. A primary that had gone back was taken, and a name was denied with no alarm. |
| `restore_forgets_shift` | A restore from a backup before the shift showed serial 6 after 100 million, with no alarm. |
| `shifted_zone_that_moves_is_never_followed` | The papers of a move lacked the shift, so the new island refused the primary. |

The first and last could be mended. For the second we found no way: with the folder lost, nothing tells the island that a shift began after its backup. The bug itself raises an alarm and has a cure, so the shift was taken out.

**Tests.** `LeapBeforePrimaryTest` has the bug as the expected failure `KW4`, and requires that no serial is made up for a primary's records. The script is in `checks/known` again. It had never given `resume`, so it could not pass. It now does, and also checks the serial.

**What that left.** While such a zone waited under `primary-behind`, it denied the names that it lacked.

## What an independent check then tried

The script passed, and a shift outlasted a restore from a backup that had it. An independent check then found two wrong answers that the shift causes. A restore from a backup before the shift showed serial 6 after 100 million unless both orders were repeated (`restore_forgets_shift`), and a primary that had gone back below the replaced folder's serial was taken with no alarm (`shift_hides_primary_that_went_back`). A shifted zone that moved was not followed at its new island (`shifted_zone_that_moves_is_never_followed`).

## The order is now refused

**Fix.** At an island that was ever restored, `primary add` for a zone that the island numbers first asks the primary for its serial (`Refresher.vet`). If that is older, or none comes, the order is refused, with both ways out. The zone stays the island's own, so its denials are true. No stored state or log command changed. An order before `resume` is not vetted, since that zone misses until its primary confirms it.

| other option, judged by reading | why not |
|---|---|
| Withhold the zone once its check fails | Other islands would go on denying from their replicas. `primary remove` and moves read that flag as a restore's doubt. |
| Refuse every `primary add` after a leap | A primary whose serial was raised would be refused too. |

**Cost.** At such an island the primary must reply when the order is given, to the gateway that takes it. Taking an older serial needs `zone remove` first.

**Tests.** `LeapBeforePrimaryTest.aPrimaryBelowTheLeapIsRefused` and its two neighbours, `CeilingsIT.aZoneThatHasLeaptIsNotPutUnderAPrimaryThatGivesNoSerial`, and the script `primary_below_leap_denies_names`.

**What is left.** The same primary is still not followed unaided, so the expected failure `KW4` stays. A zone is still served and ages under `primary-behind` if it was already waiting, if its primary has other records at the very same serial or goes back later, or if the island was never restored.

## What an independent check then tried

An independent check found no wrong answer. All 15 scripts that use both `restore` and `primary add` passed. An order for a primary that replied REFUSED was refused, and so was one for a silent primary, after 38 seconds under load. The serial stayed. A wrong TSIG key was refused. With the right key the order was accepted, but the copy waited, as the test's serial was above the ceiling. It did not try a follower, two addresses or zone uploads.

## The refusal's advice

Every refusal advised `zone remove` and `rewind`, even for a silent primary or a wrong key. To follow that advice would remove a sound zone. It is now given only when an older serial was seen. `LeapBeforePrimaryTest.aPrimaryThatGivesNoSerialIsRefused` failed without that.

## What an independent check tried later

An independent check found no fault in the refusal's advice. A primary that refused the connection brought no advice to remove the zone. BIND at an older serial brought it, and following it worked.
