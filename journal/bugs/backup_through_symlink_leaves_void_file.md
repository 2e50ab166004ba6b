# A backup through a link left a void file

Script: `backup_through_symlink_leaves_void_file`. Found by the independent check of the operator's tools.

**How it showed.** The link became a plain file, and the kept file stayed old.

**Cause.** The draft was renamed over the link itself.

**Fix.** `BackupDraft` resolves the link first. It refuses a link to nothing, as when its disk is not mounted, and anything that is not a plain file.

**Test.** `BackupDraftTest.aLinkIsFollowedAndNeverReplaced`.

**Cost.** None.

## What an independent check then tried

An independent check backed up through a chain of links and a linked folder, and the links stayed. A link to nothing and a folder were refused. The new file is the caller's, with mode 0600, whatever the old one had, as under 0.5.0.
