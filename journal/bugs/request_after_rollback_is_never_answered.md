# A request after a rollback was never answered

Script: `request_after_rollback_is_never_answered`. Found by the independent checks of 0.5.0.

**How it showed.** The ticket stayed pending for good, with no alarm.

**Cause.** The request had a forgotten one's fragment number, so it was dropped as a repeat and acknowledged.

**Fix.** Each end of a stream keeps a running hash of its messages, and acknowledgements carry both. If they differ at one place, the sender raises `rolled-back` and the streams start again.
A stream that began in 0.5 has hashes of different spans. Each end learns their difference at the first comparison, and holds it from then on.

**Test.** `TallyTest`. All of its tests fail without the fix.

**Cost.** Three bytes an acknowledgement, and about six for each channel in use, each way. Nothing is checked with a neighbour at 0.5.

| other options | |
|---|---|
| end each message with the hash | An island at 0.5 would hand those bytes to its readers. |
| send only the receiver's hash | The sender knows its own only at the stream's end, which a busy stream's acknowledgements never reach. |

## What an independent check then tried

An independent check ran the script, which passed. It saw no false `rolled-back` in five kills of a leader of three gateways behind a lossy relay, nor in upgrades from 0.5.0 in either order with messages in flight, and all 1,110 tickets were answered. On a stream that began at 0.5.0, a rollback to a copy from before its first request since the upgrade still left a name pending with no alarm: `request_after_rollback_of_upgraded_island`.
