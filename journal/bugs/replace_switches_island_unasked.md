# `member replace` set off the switch

Found by the independent check of the hand-over, which caused it. Script: `replace_switches_island_unasked`. It has no id in `KNOWN-BUGS.md`.

**How it showed.** The last gateway at 0.5.0 was replaced by another at 0.5.0. The island switched between the removal and the addition, and the new voter could not follow.

**Cause.** `FormatSwitch.proposeIfReady` looked only at the voters of that moment.

**Fix.** It also waits while a noted replacement runs and is not yet a voter. One that was given up and stopped holds nothing up.

**Test.** `FormatSwitchTest.aReplacementOfTheLastOldMemberByAnotherSetsOffNoSwitch`.

**Cost.** None.

## What an independent check then tried

An independent check replaced the last gateway of 0.5.0, dead or running, by another of 0.5.0, and the island did not switch. With a newcomer that had the package, or got it later, it switched under load. No update was lost, and no serial went back.
