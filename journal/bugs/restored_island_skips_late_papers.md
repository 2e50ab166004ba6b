# A restored island never compares late papers (KL6)

Found by the independent check of the papers. It has no script.

**How it showed.** An island had a deed from an export, and was restored before or after that. It served an early export with no `--force`, though the papers that came later named another version.

**Cause.** `Taking.take` neither awaited nor compared papers at an island that had ever been restored. A restore also overwrote the noted first digest of each zone, and a zone that the island was formed with had none.

**Fix.** Every island awaits and compares. A zone's first version is noted once, and survives a restore. A restored island adds a file at a later serial, so the first SOA is noted too, and the digest is also compared at the giver's last serial. Without that, the right file would have been withheld.

**Tests.** `LatePapersTest.anEarlyExportIsWithheldThoughTheIslandWasRestored` and `theRightExportEndsTheMoveThoughARestoreRaisedItsSerial`, each with the restore at four moments. All eight failed before.

**Cost.** One SOA for each such zone, until the papers come. A zone that cannot be shown to be the promised one is withheld under `zone-moved`, and must be added again. That includes one that a restore under 0.5.0 renumbered, and a signed one that still awaits its signer.

**What is left.** An island that is rebuilt from files does not compare them with the deeds that it is formed with. Its files may be years later than the move, and a digest cannot tell later from earlier. The old island then keeps its copy, under `zone-moved`. `LatePapersTest.anEarlyExportIsWithheldThoughTheIslandWasRebuiltFromIt` shows it.

## What an independent check then tried

An independent check read the change, and found no fault. It did not run this case.
