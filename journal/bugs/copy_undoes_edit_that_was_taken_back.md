# A copy of a file undid a load that took an edit back

Script: `copy_undoes_edit_that_was_taken_back`. It is part of KL2. Found by the independent check of [the mend for copies](copy-of-an-export-undoes-its-edit.md), which had missed it.

**How it showed.** An operator loaded an edit, and then took it back in a second load. A copy of the file from between the two was taken, and undid the second.

**Cause.** `LaterLoads` guarded only the net change since the export. A copy can date from any moment since.

**Fix.** For any file but the one that was loaded last, a record that came and went, or went and came, is guarded too.

**Test.** `KeptUpdatesIT.aCopyFromBetweenTwoLoadsDoesNotUndoTheSecond` failed without it. The script passes.

**Cost.** An old export that touches such a record, or deletes one whose TTL has changed since, must be exported afresh.

## What an independent check tried

An independent check made 1,800 random loads of files and their copies in 150 zones, with additions, deletions, new addresses and new TTLs. None of the 931 that were taken undid another file's edit. On the earlier code, 318 did.
