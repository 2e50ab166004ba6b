# A neighbour's return to 0.5 raised `rolled-back` here

Script: `neighbours_return_to_0_5_raises_rolled_back_here`. Found by the independent check of the fixes to links.

**How it showed.** Mars went back to a copy from before its upgrade. Earth, which had forgotten nothing, told its operator to back up and restore.

**Cause.** [Checked messages](joined-message-is-read.md) made such a return restart the streams by the path of a rollback, which always raised the alarm.

**Fix.** The two causes are told apart. The alarm is raised again from stored state, so `PeerStreams.startedOverForThem` stores the cause. The alarm for an earlier, real rollback stays.

**Tests.** `TallyTest.aNeighboursReturnTo05RestartsTheStreamsButIsNoRollbackOfOurs`, which fails without the fix, and `norDoesItEndTheAlarmForOne`.

**Cost.** One stored field, which is absent unless set.
