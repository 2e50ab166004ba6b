# A restore machine by machine strands a repeated primary

Script: `restore_by_machine_strands_repeated_primary`. Found by the independent check of [an earlier fix](replace_strands_repeated_primary.md). `followed-serial-in-one-folder` had the same cause.

**How it showed.** With the `--serial` that `restore` asks for, a repeated `primary add` missed under `primary-behind`. A followed zone could be taken over below the folder's serial.

**Cause.** The folder's serial was noted only if one command restored every member.

**Fix.** Both ways now choose a serial, 100 million past the folder's, and `Leaps.choose` works the folder's out from it. So a followed zone takes a `--serial` too, but only one that far beyond its ceiling.

**Tests.** `RestorationTest.aRepeatedPrimaryNeedsNoMoreAfterARestoreMachineByMachine` and `aFollowedZoneIsNotTakenOverBelowTheFoldersSerial`.

**Cost.** The first machine also refuses once for a followed zone that has jumped.

## What an independent check then tried

An independent check read the change and ran the script. The zone answered at its primary's own serial. No other input was tried.
