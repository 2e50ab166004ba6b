# A member is one folder

**The problem.** Three faults let an earlier folder count as its member: [a disk that came back](bugs/disk_that_comes_back_outvotes_saved_update.md), [a snapshot that restarted](bugs/restarts_let_old_snapshot_outvote_saved_update.md), and [a machine that was resumed](bugs/resumed_old_machine_shows_older_serial.md).
The consent, the count and the fence each judged identity in their own way.

**The decision.** `KnownFolders` holds one incarnation for each peer. The log and the fence both take only what follows it. The options were weighed by reasoning, and only the chosen ones were built.

## Showing descent

| option | verdict |
|---|---|
| A count of starts | An old copy counts up too. |
| The committed position in place of a count | It loses the evidence of a start or a vote that committed nothing. |
| A list of every stamp | It grows by a row a second while a peer is down. |
| A list of runs, with a count inside each | Chosen. It takes a row for each start, and one question from each peer. |

Counts of listed runs begin at 2^32. So a peer can tell version 0.5, which is never sent the new messages, and a snapshot from before the upgrade finds itself old by its own rule.

## When a refill bars the earlier folder

| moment | verdict |
|---|---|
| At the consent | A gateway that once started without its disk, beside its only living peer, would lock two sound members out. |
| After the copy | Safe, but a peer's crash during a long copy would void the refill. |
| At the offer, before the copy | Chosen. The name is the checkpoint's position and the request's number. It travels as the sender's incarnation, so peers of 0.5 note it too. |

A peer that crashes during the copy cannot know whether it ended. So an earlier folder that returns after an abandoned copy is refilled as well.

## Five members

The first design relied on the member that knows better to tell the old folder. But a third member can count both, even if they cannot reach each other. So greetings carry what their sender knows, and fence messages say how much that is.

## Limits

Until an island has switched, the last 0.5 may carry out a refill, which names nothing. Its peers learn the new folder when that starts. After the switch it [hands the refill over](bugs/folder_of_05_lets_returning_disk_outvote_update.md).
A machine that goes back to a snapshot of its memory stays in its run, and is told by its count alone.
