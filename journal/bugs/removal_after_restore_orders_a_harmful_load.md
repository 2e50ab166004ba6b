# After a restore, `zone remove` ordered a load that undid the new island's changes

`removal_after_restore_orders_a_harmful_load`. An independent check of the fixes found it.

**How it showed.** Earth was restored between steps 3 and 4 of a move. `zone remove` said that the zone had taken updates, though it had not, and to load a new export at Luna. That export had the leap in its serial, so Luna took it without `--force`, and lost what it had loaded since the move. The guide gave the same advice.

**Cause.** The refusal assumed that the new island had changed nothing, which the old island cannot know. That was as wrong without a restore, if the new island had begun from an early export.

**Fix.** The refusal and the guide no longer order a load. They say to compare with `zone load --dry-run`, and to put what is missing into an export of the new island's own. The refusal names a restore as a cause. It is the advice that changed: a load still replaces what earlier loads brought, as it is meant to.

**Test.** `KeptUpdatesIT.aRemovalAfterARestoreAdvisesNoLoadOverWhatTheNewIslandHasLoaded` checks the advice and follows it. The script knows the old advice only by its words, so its passing shows less.

**Cost.** None.

**An option that lost.** A restore could carry over that the zone is in a file. That does nothing for a backup from before the export, which needs the right advice anyway. It would also let a move end on a file whose serial lacks the leap.

**An independent check of the fix reports:** "Its script passes, and the refusal orders no load. A held-back zone whose suffix had returned was refused removal until it was exported, in two runs."
