# A second return to one copy stopped a link

Script: `second_rollback_stops_a_link`. It has no id. The independent check of the core found it by reading.

**How it showed.** All disks of an island went back to a copy, and its streams started again. The disks then went back to the same copy once more. The neighbour read none of the island's later messages.

**Cause.** The first restart announced a later epoch, `PeerStreams.startedOverAt`, which the copy lacks. The neighbour drops frames of an earlier epoch. The island took the neighbour's frames for a sign of `old-epoch`. A frame did not say whether an epoch came from a restart of the streams or from a restore.

**Fix.** An island that has started over gives its real epoch in its acknowledgements, and the neighbour gives it back. An island that reads its own epoch there starts over above the later one. The neighbour answers that island's old frames with an acknowledgement, and the island asks for one when it hears of a later epoch.

| other ways | why not |
|---|---|
| Start over above any later epoch. | An island that a restore has replaced would take the link from its successor. |
| Announce only epochs that share their low bits with the real one. | It changes no frame. But with 16 bits the epoch can lie a minute ahead, where it would shut out a restore, and fewer bits match by chance. |

**Tests.** `TallyTest.theStreamsAlsoRestartAfterASecondReturnToOneCopy`, `soTheyDoIfOnlyOneEndWrites` and `RolledBackInboxTest.soDoesASecondReturnToOneCopy` fail without the fix. `TallyTest.anIslandDoesNotTakeTheLinkFromASuccessorThatHasStartedOver` guards the other side.

**Cost.** Seven bytes in each acknowledgement, from a rollback until the restore. Two copies of one island that run at once, and both hear a neighbour, take the link from each other in turn. Both raise `rolled-back`.

**What is left.** A neighbour that runs 0.5, or had no acknowledgement between the two rollbacks, cannot say. The island then raises `old-epoch`, and needs the restore that both alarms ask for.

## What an independent check tried

An independent check found no fault. It took an island back to one copy three times, beside one neighbour of this version and one of 0.5.0. The first link came back each time. The second stopped under `old-epoch` at the second return, as this entry says, and a backup and restore mended it. A copy from before that restore did not take the link. A restored island, a neighbour that restarted between the returns, and both ends going back also worked. It did not try long delays, relays or two copies that run at once.
