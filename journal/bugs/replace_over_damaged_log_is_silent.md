# `restore --replace` took a damaged folder for a whole one

Script: `replace_over_damaged_log_is_silent`. It has no id. Found by the independent check of the mends for salvage.

**How it showed.** One bit flipped in a lone gateway's log. `restore --replace`, with a void backup, said that it was reading the folder, and nothing of the damage. A later `hide` was gone, and hosts got serial 100,000,072 after 2,027,010,850.

**Cause.** The folder is read only up to the damage, and `RestoreCommand.held` never asked whether there was any.

**What changed.** The command says so, as it does of a folder that it cannot read at all. The script asks for no more, and passes.

**Left open then, and [mended since](../unread-folders.md).** That is a warning, and no fix of the loss. What lay past the damage is gone as if the folder were lost, which is `void-backup-with-no-folder` and `hide-that-never-left`. We guessed that a refusal would cost every sound backup its room for serials. [That was wrong](replace_over_damaged_log_takes_void_backup.md). It would not bring a `hide` back.

**Test.** `CeilingsIT.aRestoreSaysThatAFolderWithADamagedLogCountsOnlyInPart` failed without the change.

## What an independent check tried

An independent check saw the note, and still got an older serial from a void backup. The folder's checkpoint and its note of roll calls both showed that the backup was void, so a refusal need not cost a sound backup anything.
