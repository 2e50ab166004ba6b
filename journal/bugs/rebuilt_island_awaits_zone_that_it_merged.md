# A rebuilt island awaited a zone that it had merged

Found by the independent check of the mends for moves, with the script `checks/mended/rebuilt_island_awaits_zone_that_it_merged.py`. Version 0.5.0 has it too.

**How it showed.** An island took two zones in a move, merged them, and was rebuilt. The merged names missed.

**Cause.** It read the old papers again, and awaited each zone of theirs that it lacked.

**Fix.** `Taking` treats such a zone as removed if the zone above has its names, and began as a file from after the move. Its ceiling is still taken over.

**Test.** `LatePapersTest.aRebuiltIslandAwaitsAZoneUnlessALaterFileHasItsNames`.

**Cost.** A zone that was removed without a merge, or is only delegated, is still awaited until the operator gives it up. The island cannot tell that from a forgotten file.
