# A backup through a link left a void file

Script: `backup_through_symlink_leaves_void_file`. Found by the independent check of the operator's tools.

**How it showed.** The link became a plain file, and the kept file stayed old.

**Cause.** The draft was renamed over the link itself.

**Fix.** `BackupDraft` resolves the link first. It refuses a link to nothing, as when its disk is not mounted, and anything that is not a plain file.

**Test.** `BackupDraftTest.aLinkIsFollowedAndNeverReplaced`.

**Cost.** None.
