# A zone's first load after an upgrade or a restore ended the guard of earlier updates

Scripts: `load_after_upgrade_forgets_earlier_updates` and `load_after_restore_forgets_later_updates`. Found by the independent check of the guard of loads. Version 0.3.0 has no guard.

**How it showed.** An update was made under 0.3, or after a restore. An unchanged export was loaded. An older file then deleted the update with no `--force`, though it had been refused before that load (O2).

**Cause.** `FiledVersions.note` began the list of loads at the first load, and nothing before it was compared. [That was on purpose](abandoned_load_deletes_later_update.md), since loads under 0.3 cannot be told from updates.

**Fix.** After a restore in format 4 every load is noted, so the list begins with the epoch. After an upgrade only a forced first load begins it there, and after any other the earlier steps count as updates.
The first form of the fix let a forced load begin the list after a restore too. Its check showed that to be the ordinary path (`forced_first_load_forgets_kept_update`).

**What is open.** After an upgrade, a forced first load still ends the guard of the updates that it kept (`forced-first-load-after-upgrade`). Without that way out, a signed zone's every change would be refused for undoing a load of 0.3.

**Tests.** `FiledVersionsTest.aFirstLoadAfterAnUpgradeKeepsEarlierUpdatesGuarded` and `soDoesAForcedOneInANewEpoch`, which fail without the fix.

**Cost.** A file that undoes what a load under 0.3 did can need `--force`, for as long as the history has that load.

**An independent check of the fix reports:** "Both scripts pass, and growing files, forced loads and re-signed zones after an upgrade from 0.3.0 and after a restore, on one gateway, found no load that --force could not make. A forced first load still ends the guard of updates that it kept, and after an unforced one each undoing of a 0.3 load needs --force, which in a signed zone included a renewal and adding a name (its NSEC)."

**Ended by [bases](../load-bases.md).** The upgrade counts as an update, and no load, forced or not, changes which update is the last.
