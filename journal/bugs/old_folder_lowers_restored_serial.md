# An old folder lowered a sound backup's serial

Script: `old_folder_lowers_restored_serial`. Found by the independent check of the fixes of restores.

**How it showed.** A backup at 2127010900 was restored over a folder at 1, and started at 100000001.

**Cause.** On the circle, 1 lay ahead of the ceiling.

**Fix.** A folder's serial that looks older than the backup's counts only if the folder has had a later roll call, as `--supersede` makes. Each folder is judged by itself, so an old one hides no later one. To ignore every such serial would be simpler, but a void backup at 1 would then ignore a date that has had two restores.

**Test.** `RestorationTest.aFolderThatLooksOlderCountsOnlyIfItVoidedTheBackup` and `anOldFolderDoesNotHideALaterOne`.

**Cost.** Serials half the circle apart can still be misjudged: a folder of 0.5 tells no roll call, and one that was formed by mistake may have had more than the backup.

## What an independent check then tried

An independent check ran the script, which passed, as it did when the wrong folder had had plain backups. When that folder had had more backups with `--supersede` than the sound island, the zone still started at 100000001.
