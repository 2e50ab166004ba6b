# Leftover glue passed for a merge

Script: `leftover_glue_passes_for_a_merge`. It has no id. Found by the independent check of the mends for moves. [One of those](rebuilt_island_awaits_zone_that_it_merged.md) caused it.

**How it showed.** A moved child's NS record was deleted, and its glue stayed. A rebuilding that lacked the child's file then denied its names.

**Cause.** The papers did not count what lay below a delegation, so the glue seemed to have come after the move.

**Fix.** A delegation counts as having names.

**Test.** `LatePapersTest.norDoesOneThatADelegationHid`, seen to fail without the fix.

**Cost.** A rebuilt island awaits a merged zone that had been delegated, until `zone remove` gives it up.
