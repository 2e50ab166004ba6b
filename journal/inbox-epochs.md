# An inbox's epoch changes with each leader

## The problem

A reader keeps a number and an `epoch`. Only a restore, or a neighbour that showed a rollback, changed the epoch. So an island whose disks went back unseen gave old numbers to new answers.
In `disk_snapshot_skips_inbox_answers` a reader that followed the manual missed 10 of 15 answers, with no error.

An island cannot see such a rollback, but it always elects a leader afterwards. Zones already use that: [a new run begins](../docs/design/feeds.md#an-origin-that-goes-back) at each new leader.

## Options

| option | result |
|---|---|
| Leap the numbers at each start. | It would protect readers without `epoch` too. But an inbox promises numbers with no gaps. It was [built and undone](inboxes-after-a-restore.md) before. |
| Name the epoch by the log's term. | A rollback repeats a term, so two histories would share a name. |
| Give each inbox a run for each leader, and keep its last 64. | This was the plan. Every answer would read its inbox's row, and the first after each election would write it. Counts are queued just to avoid such a write for each host. A reader that sleeps through 64 restarts would also be sent to 0. |
| **Keep one list for the island, of stretches of the answered log.** | Chosen. Every answer already has a place in that log. An election costs one row of about 15 bytes, and an answer costs the test of a flag. A read with an ended epoch looks up one more answer, or searches by halves. No limit on the list is needed. |
| Also give each answer a running hash, which a reader may send back. | It would cover a snapshot of memory whose clocks show no step. Not built: every answer would read the one before it, and only programs that were changed would gain. That case is [a limit](../docs/reference/limits.md#after-disks-go-back). |

## What the plan missed

A restore promises to send a reader to the backup's end. With an epoch for each leader, a reader that read after any later election has a name that the backup never had. It would go to 0, and get all of its answers again. An election between a backup and a disaster is the usual case.

Trusting an unknown name after a restore is wrong. Let the disks go back, let the reader read there, and then restore a backup of the first branch. The reader has not had that backup's answers. A time or a place within the name fails likewise, after one more election.

So half of a name is a *landmark*, which is set when an era opens, and every backup waits for a new era. A reader that carries a known landmark descends from that moment, whatever came since. It goes back only that far.
A later backup in the reader's history, or another new era, makes the landmark unknown too, and the reader goes to 0. That repeats answers and loses none.

Each half has 26 bits, since JSON clients keep 53. A name that is in use is never made again. A lost epoch passes for a known one with a chance of one in 67 million for each epoch since its landmark.

## Smaller choices

- An empty page gives the reader its own epoch back. Otherwise an idle reader would pick up the epochs of other hosts' answers, and be sent to 0 by a rollback that took nothing from it.
- A reader's epoch from 0.6 holds for the answers from before the first named epoch, and is still checked against the runs of restores.
- Pages of readers without `epoch` were noted only while the inbox's first answer was kept. After a rollback they are now noted for 30 days from its finding.

## Tests

`InboxHistoryTest` has elections, rollbacks, and restores of both branches. `RolledBackInboxTest` has a rollback that no island shows. The simulation now fails if a reader gets 409 on an island that was never restored.

An independent check took two readers from 0.6 through the upgrade and about 200 random restarts, rollbacks, backups and restores. Neither missed an answer. With three gateways and nine kills, 584 answers were each read once, with no 409.

## Epochs that end with age (M17)

A reader cannot be given a hash to send back without a new parameter, and the 53 bits of an epoch are in use. So an epoch was made to end after ten minutes instead. A reader that had read that long after a snapshot of memory was then sent back, and missed nothing.

It was undone. A lost epoch sends its reader to the last backup, and nearly every reader now had a lost epoch after an ordinary rollback of disks. `RolledBackInboxTest.aReaderWithAnEpochIsSentBackThoughNoIslandShowsTheRollback` failed with `after=0` in place of `after=1`. That repeats all answers in the likelier fault, to narrow the rarer one, and a reader within the ten minutes still missed some.
