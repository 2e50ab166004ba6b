# What is left of the faults of restores

Several of [the limits after a restore](limits-without-a-fix.md#after-a-restore) had a fix after all: [a replaced folder's knowledge](bugs/restore-ignores-replaced-folder.md), [an unseen hide](bugs/hide-that-no-neighbour-saw.md), [a first site](bugs/restore_denies_first_site.md) and [a failed `--supersede`](bugs/failed-supersede-parts-backups.md).

## Attempts that were not kept

Each was a trial of a few lines, run against the nearest tests.

| fault | attempt | result |
|---|---|---|
| `void-backup-with-no-folder` | Begin each restore 2,100 million above the backup. | Its test passes. But a second restore no longer passes the first, which two tests of sound backups show. |
| `forgotten-primary-that-jumped` | Hold followed zones to their ceilings. | The jump is refused, so no serial goes back. But a primary's jump then stalls its zone in plain use, against X1. It could be narrowed to zones that a sound backup has as numbered. `restore_by_machine_strands_repeated_primary` needs even that jump followed. |
| KW32 | After a `rewind`, shift the primary's serials by one. | Its test passes. But the zone then never has its primary's serial, which three tests of `rewind` require. It could not help a signed zone or a replica. |

## Not attempted

| fault | why it stays |
|---|---|
| KW30, two jumps that add up to half the circle | RFC 1982 gives them no order. Refusing the second would end the wrapping of serials. |
| KW29, a partial replica skips serials | It would need each change of the held names, in order, in place of their latest state. A restored origin [no longer skips](bugs/new_primary_key_skips_serials.md). |

## The leads of 0.5.0

| lead | what came of it |
|---|---|
| `resume` beats a config's `hide` | [Mended.](bugs/salvage_publishes_zone_that_config_hides.md) |
| `adopt` takes a fork that came after its list; a replica stays on the old branch for 25 s | [Mended, and explained.](bugs/adopt_takes_epoch_it_never_listed.md) |
| A new catalog label merges serials | [Mended.](bugs/new_primary_key_skips_serials.md) |
| `--except` refuses a zone that was split off after the backup | The refusal names `--no-wait`. A replaced folder now leaves it out unaided. |
| A member moves in each of four passes | [Mended.](bugs/member_that_moves_to_silent_catalog_is_removed.md) |
| An inbox of an island that was formed again | [Mended in part.](bugs/second_reader_without_epoch_misses_answers.md) |
| `skip` of an entry that really fails, on three gateways | [Mended](bugs/skip_loses_later_updates.md), so its alarm has no later losses to name. |
| A neighbour's word moves a ceiling, and so voids backups with no notice | True, by reading. A replaced folder is passed. Without one it is `void-backup-with-no-folder`. |
| A local zone that was removed after the backup | By reading, it misses until `resume`, which lists it. It then rests on the operator's word. |
| The switch drops a queued `names drop` | Not run. By reading, it clears the origin's subscriptions too, and only held or outstanding names are asked for again. |
| An empty unlisted replica when the streams start over | Not run. It is still dropped. |
| `no-leader` beside removed gateways; a relay's switch; data of 0.1 and 0.2 | Not run. |

## A second look at three that stay

These were judged by reading. Each keeps its expected failure.

| fault | why it stays |
|---|---|
| `void-backup-with-no-folder` | The file is the same whether or not a later `--supersede` made it void, and the jump that followed can be of any size. So no first serial is right for both. Only a folder or a neighbour can tell, and both are used. |
| `forgotten-primary-that-jumped` | The backup is the same whether or not the zone was later put under a primary. The only remedy is to refuse that primary's jump until a `--supersede`, which was tried above. |
| KW4, the same primary after `primary remove` | The leap cannot wait, since the lost life may have numbered the zone too. Once it has been shown, the primary's own serial is an older one. [Three fixes](bugs/primary_removed_and_added_is_never_followed.md) each gave a wrong answer. |
