# A followed zone from a backup below format 4 was not compared whole

Found by reading the manual against the code.

**How it showed.** The manual says that a followed zone is compared whole after a restore. After a restore by 0.3, a primary that had gone back and used its serials again confirmed the zone by its SOA, or led it on by IXFR, and wrong records stayed until the next periodic comparison.

**Cause.** The mark that asks for the comparison is stored only from format 4.

**Fix.** The leader also takes the whole zone of any followed zone that is withheld, which needs no stored mark and no new command. Entering format 4 marks each such zone, and has each catalog of a once restored island read whole.

**Tests.** `PrimaryBehindTest.soIsOneFromABackupOfFormat3` and `CatalogTest.soIsOneThatWasRestoredAtFormat3`.

**Cost.** One AXFR of each such zone and catalog.

**Limits.** A leader of 0.3 confirms a zone as it always did. `rewind` below format 4 shows the zone and ends the wait for the comparison, so the periodic one is the next. A catalog with an unchanged SOA is read whole only on entering format 4.
`PrimaryBehindTest.soIsOneThatWasRewoundInFormat3` (`rewind-skips-the-comparison`) and `soIsOneThatAnOlderLeaderConfirmedByItsSoa` (`older-leader-skips-the-comparison`) are expected to fail. The second proposes the command that a leader of 0.3 would. In both, entering format 4 afterwards brings no comparison.

**An independent check of the fix reports:** "With a real backup that 0.3 restored and this version then ran, a primary that had reused its serials was caught, where the earlier code served wrong records, and a catalog was read whole. A backup of 0.3 that this version restores was compared whole before the fix too, since that restore enters format 4 first."

**Ended by the converter,** which marks every followed zone and catalog to be compared whole (`SerialsStepTest.eachFollowedZoneIsComparedWhole`).
