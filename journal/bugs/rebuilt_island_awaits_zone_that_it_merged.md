# A rebuilt island awaited a zone that it had merged

Found by the independent check of the mends for moves, with the script `checks/mended/rebuilt_island_awaits_zone_that_it_merged.py`. Version 0.5.0 has it too.

**How it showed.** An island took two zones in a move, merged them, and was rebuilt. The merged names missed.

**Cause.** It read the old papers again, and awaited each zone of theirs that it lacked.

**Fix.** `Taking` treats such a zone as removed if the zone above has its names, and began as a file from after the move. Its ceiling is still taken over.

**Test.** `LatePapersTest.aRebuiltIslandAwaitsAZoneUnlessALaterFileHasItsNames`.

**Cost.** A zone that was removed without a merge, or is only delegated, is still awaited until the operator gives it up. The island cannot tell that from a forgotten file.

## What an independent check then tried

An independent check saw the script pass. It then rebuilt an island without the file of a child zone that had never been merged. One leftover record in the zone above made it deny the child's names with no `zone-awaited`, where 0.5.0 awaits the zone: see `leftover_record_passes_for_a_merge`.
