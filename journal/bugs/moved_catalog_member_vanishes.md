# A member that moved between catalogs vanished

Scripts: `moved_catalog_member_vanishes`, from the trials of public bug reports, and `ignored_catalog_member_is_never_taken`, from the independent check of the clients and connectors.

**How it showed.** A second catalog listed a zone, and then the first dropped it. The zone was removed from every island and gave NXDOMAIN, while the alarm said that it was "here already". A member that was ignored for any other reason also stayed ignored once the reason had gone.

**Cause.** An ignored member left only a sentence for the alarm. Nothing looked at it again until its catalog's serial changed.

**Fix.** From format 4, `IgnoredMembers` stores each listing that could not be taken. A member that leaves its catalog passes to the next catalog that lists it, in the same command, so it keeps its history and is never denied; it is then compared whole.
The leader goes round the other rows, 1,000 a second, and has a catalog read again when one has nothing in its way. Entering format 4 has each catalog with ignored members read again. The working out of a catalog's commands moved from `Check` to `Enrolment`.

**Tests.** `CatalogTest.aMemberThatAnotherCatalogListsPassesToItWithItsHistory` (the zone was gone without the fix), `aMemberThatWasIgnoredIsFollowedOnceItsWayIsClear` and `itDoesNotPassToACatalogThatHasDroppedIt`.

**Cost.** One row for each ignored member.

**Way not taken.** Reading such a catalog again at every check needs no stored data. But the zone would still be removed from every island first, and denied until the next check, which can be hours away.

**A variant that the first fix missed.** `member_vanishes_if_new_catalog_is_unread`: the old catalog happened to be checked first. A removal now waits until every other catalog has been checked once more, successfully or not, and that catalog's additions go ahead meanwhile, so two catalogs that swap members do not wait for each other (`CatalogRounds`; `CatalogTest.aMemberPassesToACatalogThatHasYetToBeReadAgain`). With several catalogs, a removal costs a second transfer of its own, and comes about a second later.

**A variant that the second fix missed.** `member_moved_after_a_removal_vanishes`: the wait was counted for the catalog, so a member that left during it went with the first.
Counting the wait for each member mended it, and was undone. In a steady run of removals every check then had a waiting member, so no version was ever finished. A confirmation never ended and allowed any number of removals (`confirmation_lets_catalog_be_emptied`), and the back-off grew (`last_of_many_removals_waits_for_retry`).
[The third fix](member_moved_after_a_removal_vanishes.md) waits inside the check.

## What the independent checks tried

The independent check had a second catalog list a member in a half-upgraded island, finished the upgrade, and dropped it from the first; the member passed over and was served. When the old catalog was checked before the new one had been read, the zone was still removed and denied (`member_vanishes_if_new_catalog_is_unread`).

The independent check of the repair found that a member which moved within a second of another's removal still vanished (`member_moved_after_a_removal_vanishes`). When another catalog's primary was silent, each removal came about 64 seconds late.

The independent check repeated the move during an earlier removal, and the member stayed served. With two catalogs and members leaving 0.7 s apart, the last was still served after 45 s (`last_of_many_removals_waits_for_retry`), and a confirmation of 4 removals let 21 of 22 members go (`confirmation_lets_catalog_be_emptied`). Both came with the count for each member, and were worse than 0.3.

After the undoing, the independent check found that a confirmation no longer let a catalog be emptied, and that the last of many removals came at once. A member that moved just after another's removal vanished again.
