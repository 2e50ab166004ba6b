# A backup that a `--supersede` overtook was called sound

Script: `overtaken_backup_is_called_sound`. Found by the independent check of overlapping backups.

**How it showed.** A routine backup to another file ended last, and was void when it was saved.

**Cause.** The command never asked.

**Fix.** It reads the number of the last reset before its download, and that of the settled one after its check. If that is later, no file is replaced.

**Test.** `VoidBackupsIT.aBackupThatIsMadeVoidOnItsWayIsNotSaved`.

**Cost.** Two fenced reads. A backup fails if its island stops answering before the second.

## What an independent check then tried

An independent check ran the script, and the overtaken backup was not saved. The new command still backed up a gateway of 0.5.0.
