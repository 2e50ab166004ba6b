# After a restore, one harmless load let the next file delete updates

Script: `renewal_after_restore_lets_older_file_delete_updates`. Found by the independent check of the fixes to moves and loads. Version 0.3.0 has no guard.

**Promise.** O2, and the administration page: a file that would undo an update needs `--force`.

**How it showed.** After a restore a signed zone was loaded with new signatures, and then from a file that lacked an update from before the backup. Both were taken without `--force`, and the update was deleted.
[Taking a renewal](signed_zone_refuses_the_load_that_its_restore_asks_for.md) opened that way. An edited export at the zone's serial was an older one, and so was a file that changed nothing.

**Cause.** `FiledVersions.note` took every load as the zone's last. `FileGuard` then took the history since for the whole, though the updates from before the restore were never compared.

**Fix.** `Filed` says whether the load was forced. After a restore only a forced load becomes the last one. Any other counts as an export does, so the zone is still in a file for a removal.

**Tests.** `FiledVersionsTest.afterARestoreOnlyAForcedLoadCountsAsTheLast` and `KeptUpdatesIT.soIsOneThatMayBecauseARestoreHasCutTheHistoryShort`.

**Cost.** After a restore each zone needs one `--force` before it takes a file with other records and a newer serial, however many other loads came between.
That load is the operator's word that the files have all that is wanted: updates from before it are no longer guarded.

**An independent check of the fix reports:** "The script passes, and after a restore an older file with a newer serial stayed refused across unchanged and edited exports, a forced dry run, a kill, a second restore and an upgrade from 0.3.0; one forced load ended that, and removals in a move worked. But the first unforced load still ends the guard of updates that are in the history, after a restore for a file at the zone's serial, and after a plain upgrade also for one with a newer serial."
