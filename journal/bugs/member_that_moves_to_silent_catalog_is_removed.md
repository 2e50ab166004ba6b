# A member that moved to a silent catalog was removed

Script: `member_that_moves_to_silent_catalog_is_removed`. KL12. It was a stated limit of [an earlier fix](member_that_moves_twice_vanishes.md), and the independent check of known bugs showed it on processes.

**How it showed.** A member moved to a catalog whose primary was out of reach. When the first catalog dropped it, every island lost the zone and its history, and denied its names.

**Cause.** `SecondLook` passed over a catalog that failed, and gave in after four passes. Both chose a prompt removal over a right one. A scripted primary showed the second too.

**Fix.** A removal needs a version of every followed catalog, all current at one moment. Without that, the check makes its additions, passes on the members whose heir is known, and fails with the cause. It is tried again as any failed check is.
One catalog that never rests still holds nothing up: if it alone changes in two passes, the others stood still while it was read.

**Tests.** `CatalogTest.aMemberStaysWhileTheCatalogThatItMovedToCannotBeRead`, for a silent, a refusing and a broken catalog, and `aMemberThatMovesDuringEveryPassStays`. The test that expected a removal beside a failing catalog now expects it once that catalog is back.

**Cost.** A catalog that fails holds up the removals of all others, until it is mended or removed. The waiting catalog is transferred at each retry.

## What an independent check then tried

An independent check followed two sound catalogs and a refused one under 0.5.0, and switched. A member that moved passed on with its history. One that was dropped stayed, also across a kill, under an alarm that named the refused catalog, and went once that catalog was removed.
Nothing needed changing.
