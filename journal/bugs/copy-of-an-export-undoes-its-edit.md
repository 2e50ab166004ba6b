# A copy of an export undid the original's edit

It has no script. The rest of KL2. Found by the independent check of the fixes for loads.

**How it showed.** Two operators had copies of one `zone export`, or each had fetched an export over HTTP. The second load, with a higher serial, undid the first one's edit.

**Cause.** The gateway judged by the file's bytes, and a copy has those of the original after a second edit. [An earlier entry](second_export_undoes_other_edit.md) concluded that no fix was possible. It overlooked that the sender knows more than the bytes.

**Fix.** `zone load` sends a hash of its machine's name, its user and the file's real path, in the header `Interisland-File`. The load keeps it with the base (`Base.file`).
Only the same file may undo what loads have done since its export. A call without the header gets a random number, so it is like no other.
`LaterLoads` now guards TTLs and the SOA's fields too, since a copy reaches it in a zone with updates.

| option | verdict |
|---|---|
| Mix the path into the export's number | No stored field is needed. But a zone with updates would refuse a renamed file that undoes nothing, and every second load over HTTP. |
| Let no file undo its own loads | It leaves no doubt, but breaks O19 in plain use. |
| Have the command write the new base into the file | It would also catch a copy that overwrites the file. But files are read-only, generated or under version control. |
| The file's inode | Editors and signers replace it. |

**Tests.** `KeptUpdatesIT`: `aCopyOfAnExportUndoesNoEditOfTheOriginal`, `overHttpOnlyTheSameNamedFileUndoesALoad` and `aCopyIsRefusedIfTheHistoryCannotShowWhatTheOriginalDid`. Each failed without the fix.

**Cost.** Eight bytes a load. A file that is loaded from a new path or machine each time, or over HTTP without the header, cannot take back its own edits or change the SOA's timers. Once the history no longer reaches its export, it is refused. It then needs a fresh export or `--force`.

**What was left,** until [loads moved the base on](../moving-the-base.md). A copy that overwrites the loaded file is an edit of that file, as far as anything can tell. The last file of 0.5.0 or of a `zone add` has no place, so the first load after those is judged by its records alone.

## What an independent check tried

An independent check edited and loaded one file through three gateways, across a restart of all, and by an absolute path, a link, standard input and a new inode. Each load was taken, and copies were refused. It found that a copy made between two loads still undoes the second, if that took back an edit of the first. The fix also refuses the same path once a symbolic link in it points at another folder.
