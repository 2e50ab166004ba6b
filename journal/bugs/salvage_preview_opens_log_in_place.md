# A preview of a salvage could rewrite the log's files (L7)

Found by reading, as the rest of [an earlier mend](three-small-faults-of-orders.md). No loss was shown.

**Cause.** The search for a checkpoint to stand in for a damaged one opened the log itself. So did `openApart`, whenever its copy failed to open, to learn whether that was damage or a lack of room.

**Fix.** Both use a copy. If that fails on a disk without the room for it, the command says so. Otherwise the log counts as damaged, and its remains are read without a write.

**Cost.** A salvage needs room for twice the log's recent files. Opening the log in place needed half of that.

**What is left.** The last 0.5 opens its log in place, and only that program can replay it.

**Test.** `DamagedFolderTest.aPreviewOfASalvageChangesNoFileOfADamagedFolder`.
