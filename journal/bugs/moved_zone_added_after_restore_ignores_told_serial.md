# A moved zone ignored a told serial after a restore

`moved_zone_added_after_restore_ignores_told_serial`. The independent check of the operator's tools found it.

**How it showed.** Luna was restored from before a zone moved to it, was told 2027010701, added the zone again, and showed 100002402.

**Cause.** `Endings.lastSerial` prefers the last serial shown of another origin's zone, here the backup's replica, to the ending.

**Fix.** `Endings.wasShown` raises that serial too. Taking the newer of the two on reading would have changed format 3, and let an old ending undo a `rewind`.

**Test.** `RestorationTest.aToldSerialPassesThatOfTheReplicaWhichTheBackupHeld`.

**Cost.** None.

**Not covered.** A serial that is told before the restored island has heard that the suffix is its own. That order was not tried. Endings under other islands' suffixes also feed `HiddenMoves`, so none is stored.

**An independent check reports:** "I reran its script (exit 0) and read LastShown.raise, but did not try a serial told before the suffix is known."
