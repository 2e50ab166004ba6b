# A load undoes updates on an island that 0.3.0 had restored

**Promise.** docs/guide/administration.md, line 22: a file with a newer serial is refused "as after a restore".
**Harm.** A zone came with `form`, and the island was restored under 0.3.0 and then upgraded. `zone load` of the old file deletes the updates from before the restore, with no `--force`. By reading, the removal in a move is unguarded too.
**Cause.** FiledVersions.java:107 knows a restore only by `RestoredSerials`, which 0.3.0 does not store.
**Repeats.** Every run on main. The control passes, and so does a backup of 0.3.0 that main restores.
**Old.** 455922ac has it too. 8ae2c148 leaves it.
**To try.** Take a zone with no row for one in no file if it began before format 4. Or list it as a limit.
The script needs RELEASED to name a built 0.3.0, which checks/known/run does not set.

An independent check of the fixes found this. It is open, and its script is `checks/known/load_undoes_update_after_restore_by_0_3.py`.
