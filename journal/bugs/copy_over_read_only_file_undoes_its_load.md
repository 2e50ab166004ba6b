# A copy over a read-only file undid its load (M2)

Script: `copy_over_read_only_file_undoes_its_load`, also with `--included`. Found by a reading of the limits, which listed it.

**How it showed.** Bob installed his stale copy over a read-only zone file. Its load deleted a host that Ann had loaded since.

**Cause.** A file whose base could not move was known by its path, and might undo its own loads. A read-only included file was not looked at.

**Fix.** [No file is exempt](../moving-the-base.md#no-exception). The comment in the writable files keeps a hash of the read-only ones.

**Cost.** Such a file can add records, but revises its own earlier edits only with the `--base` that its last load printed. A base that the history does not reach is refused.

**Test.** `KeptUpdatesIT.aCopyOverAReadOnlyFileUndoesNoLoadButThePrintedBaseLetsAnEditDoSo`, `BaseTest.aReadOnlyPartCountsAsTheOldestCopyOnceItHasChanged`, and the story `Filing`.
