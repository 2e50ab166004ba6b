# After a restore, a zone that 0.5.0 kept in files refused its file

Script: `restored_no_updates_zone_refuses_its_file`. Found by the independent check of the fixes for primaries and loads.

**How it showed.** A zone that had never had an update was set to `--no-updates` under 0.5.0. After a restore of that release's backup, its file could delete nothing without `--force`.

**Cause.** The row that 0.5.0 wrote does not say whether files have all of the zone. The row of the last load does, but only until the restore changes the version.

**Fix.** A restore writes that into the row before it renews the zones.

**Test.** `RestorationTest.aZoneThatRelease05KeptInFilesNeedsABaseOnlyIfItHadAnUpdate`.

**Cost.** One more read for each zone in a restore. A zone that 0.5.0 itself restored, and has not loaded since, still needs `--force` once to delete a record: its rows are those of a zone with an update.

## What an independent check then tried

An independent check read the change, and found that it uses only replicated state. It ran the script with a backup of 0.5.0, which passed.
