# A slow backup replaced a superseding one

Script: `slow_backup_replaces_superseding_one`. Found by the independent check of the operator's tools.

**How it showed.** Of two backups to one file, the older and void one was renamed last. A restore lost an update and went back in serial.

**Cause.** Nothing ordered the two renames.

**Fix.** Before its rename, a command deletes all other drafts for that file, so their commands fail. This covers a `--supersede` that another overtakes. A lock was rejected: one hung command would have stopped all backups.

**Test.** `BackupDraftTest`.

**Cost.** The slower of two overlapping commands must be run again.

A backup that a `--supersede` to another file overtakes was [still called sound](overtaken_backup_is_called_sound.md).

## What an independent check then tried

An independent check ran three rounds of three backups at once, to one file by different links, one of them with `--supersede`. The overtaken ones failed with a clear reason, the file was sound each time, and no draft was left. A routine backup can make a superseding one fail, as the manual says.
