# A zone that was removed after a restore got no margin

`zone_removed_after_restore_gets_no_margin`. The independent check of the serial and storage fixes found it.

**How it showed.** Earth had shown 500000050, and Mars told it 500000000. The zone had been removed since the restore, and came back at 500000001.

**Cause.** The ending had paid the island's leaps, and `Endings.wasShown` added no margin.

**Fix.** The ending owes the margin or the island's unpaid leaps, whichever is more. The margin is not added to the stored serial, since a primary at the told serial would then be refused as older.

**Test.** `EarlierLifeTest.aZoneThatWasRemovedAfterTheRestoreComesBackPastTheMargin`. A zone that the backup lacks now gets the margin too when `--leap` is small, so its test expects 600000000.

**Cost.** None.

**An independent check reports:** "I removed zones below and above the told serial and added them again, and both came back at 600000000 (the build before the fix: 500000001 and 500000011)."
