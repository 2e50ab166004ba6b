# A file behind a changed link counts as a copy

**Open.** Script: `checks/known/same_path_behind_symlink_counts_as_copy.py`. It has no id. Found by the independent check of [the mend for copies](copy-of-an-export-undoes-its-edit.md), which caused it.

**How it shows.** One user loads from one path, and a symbolic link in it is then pointed at another folder. A load that takes back an earlier edit is refused as a copy's. The manual says only "the same path" (O19). Nothing is lost.

**Cause.** The command names a file by its real path.

**No fix was built.** Naming it by the path as typed would let a link that is pointed at a colleague's copy pass for the original, which can lose an edit.
