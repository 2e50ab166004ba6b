# A restore over a damaged log takes a void backup

Script: `checks/mended/replace_over_damaged_log_takes_void_backup.py`. It has no id. Found by the independent check of [the note about a damaged folder](replace_over_damaged_log_is_silent.md).

**How it shows.** `restore --replace` of a void backup, over a folder whose log is damaged, gives serial 100,000,122 after 2,027,010,850. That breaks B12.

**Cause.** The restore takes the serials that it can read in the folder, but neither its ceilings nor its `roll-call`. Those show that the backup is void.

**Fix.** [A restore over any damage beyond the log's twin needs a leap](../unread-folders.md).
