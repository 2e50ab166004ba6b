# A rebuilt island awaited a zone that it had merged

Found by the independent check of the mends for moves, with the script `checks/mended/rebuilt_island_awaits_zone_that_it_merged.py`. Version 0.5.0 has it too.

**How it showed.** An island took two zones in a move, merged them, and was rebuilt. The merged names missed.

**Cause.** It read the old papers again, and awaited each zone of theirs that it lacked.

**The attempt.** `Taking` took such a zone for merged if the zone above had a name at its apex, and began as a file from after the move.
An independent check then rebuilt an island without the child's file, and with one leftover record in the parent. The child's names were denied (`leftover_record_passes_for_a_merge`). A false denial is worse than a miss under an alarm, so the change was undone.

**Fix.** The papers name the zones at whose apex a zone above had names already. Any other is taken for merged as in that attempt, since those names came after the move.

Answering the parent's names while the zone stays awaited was rejected: it would serve a leftover record that the missing zone hides.

**Test.** `LatePapersTest.aRebuiltIslandAwaitsAZoneUnlessItsNamesWereMergedSince` and `aRecordFromBeforeTheMoveShowsNoMerge`.

**Cost.** A file that is forgotten in the middle of a merge passes for the whole merge. A zone is still awaited if it was removed with no merge, had leftovers above it, or came from 0.5.0. Nothing tells those from a forgotten file.

## What an independent check then tried

An independent check saw the script pass. Glue from before the move passed for a merge once its NS record was deleted, so the names of a forgotten file were denied (`leftover_glue_passes_for_a_merge`). A zone that was merged into one that the taker already had was still awaited (`rebuilt_island_awaits_zone_merged_as_the_manual_says`).
