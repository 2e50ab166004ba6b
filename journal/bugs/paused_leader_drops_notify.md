# A paused leader dropped a NOTIFY that it had acknowledged

Script: `paused_leader_drops_notify`. Found by an independent check of version 0.5.0.

**How it showed.** A leader woke after an election and took a NOTIFY. The new name was denied as fresh until the next REFRESH.

**Cause.** It still took itself for the leader, put the check on its own agenda, and then cleared that.

**Fix.** `NotifyInbox` passes every NOTIFY through the log, also at a leader, and repeats the command until it is applied. Whoever leads then checks the zone, and a later leader checks everything.

**Test.** `NotifyInboxTest.aLeaderThatWasDeposedUnawaresPassesItsNotifyOn`, seen to fail without the fix.

**Cost.** A NOTIFY at the leader takes a log entry, and its check waits for that commit.

**Not chosen.** Passing on only the unfinished checks at a loss of the lead saves that entry, but must follow each check to its last command.

## What an independent check then tried

An independent check ran the script on three real gateways. Each of eight names was served within 10 s of the pause.
