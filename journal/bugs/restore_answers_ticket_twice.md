# A ticket that was pending in a backup reaches its reader again after the restore

Script: `restore_answers_ticket_twice`, in `checks/known/`. Found by the independent check of the operator's tools. **Open.** No fix has been tried yet.

**How it shows.** In a blackout a host at Tharsis gets five tickets, and Tharsis is backed up. The link returns, and the host collects the five answers from its inbox. Tharsis is restored from the backup, and the host goes on reading from its last seq. The same five tickets come again, under new numbers. Read from 0, the inbox then has no numbers 1 to 5.

**Cause, from reading.** The tickets are pending in the backup, so they are answered again. InboxNumbers.filled puts every answer after a restore in a run that is numbered on from its first reader's place, also those of tickets from before the backup.
