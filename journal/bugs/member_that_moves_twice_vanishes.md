# A member that moved twice during one wait was removed

Script: `member_that_moves_twice_vanishes`. Found by the independent check of [the fix before it](member_that_moves_back_vanishes.md).

**How it showed.** A silent primary made a removal wait. The member moved on to a catalog that had been checked already, and was removed with its history.

**Cause.** Each other catalog was read once, so the versions that justified the removal were never current together.

**Fix.** `SecondLook`. After the wait, it asks each catalog that replied for its SOA, reads those that changed, and goes round again until none has. The check gives up if a leaving member is listed where the log does not know it to be, or has lost its heir meanwhile.

**Test.** `CatalogTest.aMemberThatMovesTwiceDuringTheWaitStays`, and `aCatalogThatNeverRestsHoldsUpNoRemovalOfAnother`.

**Cost.** One SOA query of each catalog for a removal. The second transfer of its own catalog is now needed only if that changed.

**Limits.** It stops after four passes, since a catalog that never rests would hold up every removal. A member would have to move during each pass to be missed. A catalog whose primary is silent still holds up no removal.

**An independent check reports:** "reran the deleted script with its silent primary, and made 180 more moves with an hourly catalog (which soon kept both members), and the members stayed served."
