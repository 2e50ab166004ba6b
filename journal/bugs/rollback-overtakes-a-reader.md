# New answers overtook an inbox's reader after a rollback

**Mended where another island shows the rollback,** and [since 0.7 for every rollback of disks](../inbox-epochs.md) if the reader sends `epoch`. Script: `second_rollback_stops_a_link`. It has no id. It was left by [an earlier fix](rollback_skips_later_inbox_answers.md), whose script is `rollback_skips_later_inbox_answers`.

**How it showed.** A reader was at 3, and its island's disks went back to 1. Four new answers came before its next call. It got 200, and never saw two of them. A reader without `epoch` missed them even if it called in time.

**Cause.** A reader sends a number and an epoch, and a rollback changed neither. The island raised `rolled-back`, and its inboxes took no notice.

**Fix.** When the streams find a rollback, the inboxes' numbers get a new epoch, and all earlier runs are void (`InboxNumbers.wentBack`). Each reader gets one 409 and starts from 0. That includes one that had already read on past the new answers, or that sleeps until after the restore.
Several islands may show one rollback, days apart. Only the first counts (`PeerStreams.mayShowKnownRollback`).

| other ways | why not |
|---|---|
| Treat it as a restore, and send readers to the inbox's end. | Answers between the rollback and its finding would be missed. |
| Wait for the restore that the alarm asks for. | Readers lack their answers until an operator acts. |
| Put a hash of the page's last answer into `epoch`. | It needs no other island, and spares readers that lost nothing. But it does nothing for readers without `epoch`, and an epoch, a place and a hash do not fit the 53 bits that JSON clients keep. |

**Tests.** `RolledBackInboxTest`: three of its four cases fail without the fix. The fourth failed with a first version, which missed an island that the copy had never met. `AnsweredTicketsTest.aRollbackThatWasFoundSendsEachReaderBackOnceThoughARestoreFollows`.

**Cost.** Every reader gets its kept answers again, even one that had read nothing since the copy. A second number in one row, and a flag for each stream.

**Still open** (`rollback-overtakes-a-reader`). No island may show the rollback before the restore, or ever. A second rollback with no restore between also passes, if only islands that did not show the first can show it.
A program that shares an inbox and sends no `epoch` has [the same gap as after a restore](second_reader_without_epoch_misses_answers.md). It has no protection if the inbox's first answer has expired, and another reader has started over.

## What an independent check tried

An independent check found no fault. It ran four readers, with and without `epoch`, two of which slept through the rollbacks. None missed an answer, and two neighbours that showed one rollback caused one 409. Eight kills and restarts of a leader, a whole island and its neighbours under updates, one of them an upgrade from 0.5.0, caused no 409, no repeat and no `rolled-back`. It did not try expired answers or shared inboxes.
