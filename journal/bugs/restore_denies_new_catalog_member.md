# A restored island denied a catalog's new member

It has no script. Found by the listing of known bugs (KW26).

**How it showed.** With the primary down, the parent gave NXDOMAIN for a member that came after the backup.

**Cause.** The backup's catalog counted as complete.

**Fix.** Own zones deny nothing until each catalog has been read, removed, or named in `rewind`. `--explain` says so.

**Test.** `CeilingsTest.aRestoredIslandDeniesNoNameUntilItsCatalogIsSettled`.

**Cost.** Absent and wildcard names of the island miss meanwhile. No link is needed to end that.

Another island that adopted the epoch meanwhile, and held the parent whole, still denied the member. So no epoch is offered until then, under `awaits-catalog` (`LostHidesTest.noEpochIsOfferedWhileACatalogMayHaveForgottenMembers`). One member that cannot be copied thus holds back all publishing, until `rewind CATALOG`.

## What an independent check then tried

An independent check restored an island that followed a catalog at BIND, with the primary up and down. Absent, wildcard and delegated names missed until the catalog was read or rewound, and tickets were answered once it was read. Between the reading of the catalog and the copy of a new member, the parent still denied that member's names.

## What an independent check then tried

An independent check restored an island while the primary of a catalog with a forgotten member was down. It raised `awaits-catalog`, its other names answered, the member's names missed, and the neighbour in reach reported no new epoch. When the primary returned the member was copied, the alarm ended, and neighbours of both versions were offered the epoch.
