# A load undid updates on an island that 0.3.0 had restored

`load_undoes_update_after_restore_by_0_3`. An independent check of the fixes found it.

**How it showed.** An island was restored under 0.3.0 and then upgraded. `zone load` of a zone's first file, with a newer serial, deleted the updates from before the restore with no `--force`.

**Cause.** The upgrade to format 4 took each zone's first version for its file. A restore folds all earlier updates into that version.

**Fix.** `FiledVersions.beginAtUpgrade`. Every release adds a restore's leap to a stored sum. If that is not zero at the upgrade, no zone counts as in a file. This also guards the removal in a move.

**Test.** `FiledVersionsTest.aZoneThatWasRestoredBeforeFormat4IsInNoFile`.

**Cost.** On an island that an earlier version restored or rebuilt, each zone's first load after the upgrade needs a fresh export or `--force`, even if the zone was added later.

**An independent check of the fix reports:** "Its script passes. The old file was also refused after 0.3.0's restore with --leap 1 or --serial and after its salvage, while a fresh export was taken, as was an untouched zone's file on an island that was never restored."
