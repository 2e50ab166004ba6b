# A wrongly formed folder can lower a restored serial

Script: `superseded_wrong_folder_lowers_restored_serial`. Found by the independent check of [an earlier fix](old_folder_lowers_restored_serial.md).

**How it showed.** A backup at 2127010900 was restored over a folder that was formed by mistake, and started at 100000001.

**Cause.** A greater count of roll calls passed for proof that the folder had voided the backup. The count was another life's.

**Fix.** Each restore notes its backup's epoch and roll call (`Descent`). Counts are compared only if the folder descends from the backup. Any other folder, such as one of 0.5, counts only if its serial is the greater plain number. Comparing the times of founding was weighed first. It misses a folder that was restored from an older backup.

**Tests.** `RestorationTest.theRollCallsOfAnotherLifeVoidNoBackup` and `aFolderThatWasRestoredFromTheBackupCanStillVoidIt`.

**Cost.** Two stored numbers for each restore.

## What an independent check then tried

An independent check read the change and ran the script. The zone began 100 million above the backup's serial. No other input was tried.
