# A restart cleared `rolled-back`

Script: `rolled_back_alarm_lost_at_restart`. Found by the check of the operator's tools.

**How it showed.** Earth went back to a snapshot and raised the alarm. After a backup and a restart it was gone, though no restore had been made.

**Cause.** The streams and the feeds each raised it only while they applied one log entry.

**Fix.** Both raise it from the stored state, until the epoch changes. The streams already stored when they had started over. The feeds now note the islands that hold forgotten transactions, in format 4.

**Test.** `RollbackTest.anOriginThatWentBackKeepsItsAlarmUntilItIsRestored` covers the feeds, and `StreamAlarmsTest.aRollbackThatOnlyTheStreamsShowOutlivesARestart` the streams. Without the fix the alarm does not return.

**Cost.** None was seen.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
