# After a restore in a move, the zone could not be exported, but could be removed

`restore_in_a_move_removes_unexported_zone`. The independent check of the fixes to restores found it.

**How it showed.** Earth was restored between steps 1 and 2 of a move. `zone export` was refused. `zone remove` needed no `--force`, and deleted a saved update that no file had.

**Cause.** [An earlier fix](restored_old_origin_shows_older_serial.md) withholds such a zone, and a withheld zone was not exported. The removal is an older fault. A zone that came with `form` has no row in `FiledVersions`, so its sequence 0 counted as its file, and a restore begins again at 0.
For the same reason, `zone load` after a restore could undo such a zone's updates.

**Fix.** A zone that a restore holds back is exported if it has moved, also one that awaits its signer. A zone with no row that came from a backup is in no file, like one that was added.

**Test.** `KeptUpdatesIT.aRestoreInAMoveLeavesTheExportToBeMadeAndTheUpdatesGuarded` and `aZoneThatCameWithTheIslandIsGuardedFromALoadAfterARestore`. Without the fix the removal and the load went through. The case of a signed zone has no test.

**Cost.** After a restore, a zone that came with `form` needs a fresh export or `--force` for its first load, or for its removal in a move, even if it never took an update.

**An independent check of the fix reports:** "The script passes, and a signed zone that was restored before and again in a move could be exported, added at the new island and removed. Two older faults remain: the refusal's advice can undo the new island's loads, and a restore made by 0.3.0 leaves a load unguarded."
