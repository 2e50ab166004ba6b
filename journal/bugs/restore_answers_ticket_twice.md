# A ticket that was pending in a backup reaches its reader again after the restore

Script: `restore_answers_ticket_twice`, in `checks/mended/`. Found by the independent check of the operator's tools. **Mended by [one refusal](../inboxes-after-a-restore.md).** The rest is as it stood before that.

**How it shows.** In a blackout a host at Tharsis gets five tickets, and Tharsis is backed up. The link returns, and the host collects the five answers from its inbox. Tharsis is restored from the backup, and the host goes on reading from its last seq. The same five tickets come again, under new numbers. Read from 0, the inbox then has no numbers 1 to 5.

**Cause, from reading.** The tickets are pending in the backup, so they are answered again. InboxNumbers.filled puts every answer after a restore in a run that is numbered on from its first reader's place, also those of tickets from before the backup.

**Why there is no fix.** Take one backup, in which five tickets of a host are pending and its inbox is empty, and two histories after it.

1. The five are answered, and the host reads them as 1 to 5.
2. The five stay pending, as their origin is out of reach. The host misses five names of a nearer island, and reads those as 1 to 5.

In both, the island is restored from that backup, the five are answered, and the host calls with `after=5`. The island's state and the call are the same. In the first history it must give nothing (T3), and in the second all five (R5, B17).
The origin cannot tell the histories apart either, since it does not know whether its reply was read. So the island can only choose between a repeat and a loss. It repeats, because the ticket's ID is the same and a reader can see that. The manual now says so.
A folder that survived does know, and `salvage` starts from that.

**The folder that `restore --replace` sets aside.** It knows which tickets were answered, but not which were read, so leaving those out would lose the unread ones. Their old numbers would have to be compared with the reader's place.
Every node must also make the same first checkpoint from the backup, and their old folders differ or are gone. So the numbers could only enter the log after the start, and the inboxes would have to wait for a node that may never bring any.
That was not built. It would help only where a folder can be replayed to its end, and `salvage` then gives each answer once already.

## What the independent checks tried

The independent check agreed that a backup alone cannot tell the two histories apart. It noted that `restore --replace` could learn from the replaced folder which tickets had been answered, where that folder can still be read.
