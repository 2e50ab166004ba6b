# A later backup lowered the serial of a zone that was added again

Script: `later_backup_lowers_serial_of_added_zone`. Found by the independent check of backup, restore and the switch.

**How it showed.** The zone was added from a later file after one restore. A second restore, from a backup that had the zone, started below it.

**Cause.** A new zone's ceiling is counted from its file's serial, so two files give two ceilings.

**Fix.** [The restore passes the folder that it replaces](void_backup_replaces_later_ceilings.md).

**Test.** `CeilingsIT.aVoidBackupIsRestoredOnlyAboveTheFoldersThatItReplaces`.

**Cost.** As there.

With the folders lost it remains; see [the argument](../limits-without-a-fix.md#after-a-restore).

## What an independent check then tried

An independent check ran the script, and the serial rose through both restores. It tried no other input.
