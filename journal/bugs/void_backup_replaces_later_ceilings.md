# A void backup replaced a folder with later serials

Script: `void_backup_replaces_later_ceilings`. Found by the listing of known bugs (KW15).

**How it showed.** `restore --replace` showed serial 100 million after 2027010800.

**Cause.** The folder was set aside unread.

**Fix.** `restore` reads it as `salvage` would. A numbered zone whose ceiling does not pass the folder's serial starts 100 million above that serial. That needs one command to restore every member. Otherwise it refuses and prints the `--serial` options, since all members must begin alike. A folder that cannot be read is passed over.

**Test.** `CeilingsIT.aVoidBackupIsRestoredOnlyAboveTheFoldersThatItReplaces`.

**Cost.** A replay of the log, and room for one more checkpoint.

Folders of 0.4 are not read. Nor are the serials of overrides, resolvers, replicas, or zones that the backup lacks or follows. For lost folders see [the argument](../limits-without-a-fix.md#after-a-restore).

## What an independent check then tried

An independent check restored void backups over folders of one gateway, of three, and of 0.5.0, and each started above the folder. A folder whose checkpoints were overwritten did not stop a restore. It found four faults: a folder at serial 1 lowered a sound backup's serial, a refused `--epoch` command passed when repeated, a repeated `primary add` was left behind the leap, and a followed zone's serial in the folder was ignored. With `--leap` a zone started below the folder, with no warning.
