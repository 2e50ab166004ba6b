# A file behind a changed link counted as a copy (O33)

Script: `same_path_behind_symlink_counts_as_copy`, now retired. Found by the independent check of [the mend for copies](copy-of-an-export-undoes-its-edit.md), which caused it.

**How it showed.** One user loaded from one path, and a symbolic link in it was then pointed at another folder. A load that took back an earlier edit was refused as a copy's, though the manual said "the same path".

**Cause.** The command named a file by its real path. Naming it by the path as typed would have let a link to a colleague's copy pass for the original.

**Fix.** [No path counts any more](copy_over_read_only_file_undoes_its_load.md). Such a load is refused wherever the file lies, and is taken with the `--base` that the last load printed.

**Test.** `KeptUpdatesIT.aCopyOverAReadOnlyFileUndoesNoLoadButThePrintedBaseLetsAnEditDoSo`.
