# A leftover record passed for a merge

Script: `leftover_record_passes_for_a_merge`, in `checks/mended`. It has no id. Found by the independent check of the second mends for moves.

A rebuilt island denied the names of a moved zone whose file it lacked. [An attempted mend](rebuilt_island_awaits_zone_that_it_merged.md) caused it, and was undone. `LatePapersTest.aRecordFromBeforeTheMoveShowsNoMerge` fails with that attempt.
