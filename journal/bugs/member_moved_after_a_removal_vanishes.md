# A member that moved just after another's removal vanished

Script: `member_moved_after_a_removal_vanishes`. Found by the independent check of [the earlier fix](moved_catalog_member_vanishes.md), whose file has the attempt that was undone.

**How it showed.** One member left a catalog for good. A second later another moved to a second catalog, and was removed from every island with its history.

**Cause.** A check with a removal failed, had the other catalogs checked, and was tried again. The retry read a newer version, and removed members that had left since the others were read.

**Fix.** The check works out its commands from the version that it read, waits until every other catalog has had a check that began later, and then proposes those same commands. Their revisions void them if the catalog's members changed meanwhile.
Every version that waits is finished, so a confirmation ends, which the undone attempt lost. Only one check waits at a time. Another that has a removal makes its additions, counts as read, and is repeated when the wait is over.
A check that failed because of the island's own log no longer counts as a reading.

**Tests.** `CatalogTest.aMemberThatMovesWhileAnothersRemovalWaitsStaysServed` lost the zone without the fix. Two more cover catalogs that swap members, and a catalog that is dropped while it is awaited.

**Cost.** The additions of a version that also has a removal wait with it: for up to two timed-out checks, if another catalog's primary is silent.

**Ways not taken.** Letting any number of checks wait deadlocks when two read at the same time, and nine would fill a primary's eight places. Reading the other catalogs from inside the check would race with their own checks.
