# A member that moved away and back during a wait was removed

Script: `member_that_moves_back_vanishes`. Found by the independent check of [the fix that caused it](member_moved_after_a_removal_vanishes.md).

**How it showed.** A third catalog's primary was silent, so a removal waited for 37 s. Its member came back meanwhile, and was removed with its history all the same.

**Cause.** The check finished the version that it had read before the wait.

**Fix.** After the wait it reads its own catalog again, and gives up if a leaving member is listed there. Other changes do not stop it, so a steady run of removals still finishes each version.

**Test.** `CatalogTest.aMemberThatIsListedAgainDuringTheWaitStays`.

**Cost.** With several catalogs, a removal takes a second transfer again.

A member that moved twice during one wait was [mended later](member_that_moves_twice_vanishes.md).

**An independent check reports:** "made 224 random moves, also back, of two members among three BIND catalogs, with no denial, while two true removals went through."
