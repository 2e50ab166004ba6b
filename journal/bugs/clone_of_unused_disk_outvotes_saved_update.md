# A clone of a disk that had never run outvoted a saved update

Script: `clone_of_unused_disk_outvotes_saved_update`. Found by the independent check of the fixes to storage.

**How it showed.** B was rebuilt from an image of A's disk, which was formed but had never been started. A and B denied a name that B and C had acknowledged.

**Cause.** [The owner](cloned_disk_outvotes_saved_update.md) was first noted at a start.

**Fix.** `form`, `restore`, `salvage` and a lab note it too. An unused folder is now known by its founding's stamp.

**Test.** `FoundingIT.aFolderIsItsMembersBeforeItHasRun`, which fails without the fix.

**Cost.** Each founding opens its log once more. One member's formed folder can no longer be copied to the others.

## What the independent checks tried

The independent check read the repair and ran its script again, which passed. Islands of three that were formed or restored member by member started as before.
