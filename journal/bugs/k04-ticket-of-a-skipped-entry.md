# A skipped entry lost a ticket that had been shown

K4. Found by reading the journal.

**How it showed.** We reproduced it in the simulation. The leader applied an update and then a ticket, and was cut off. The update failed on the other two, who skipped it with the rest of the leader's session. The leader was refilled, and the ticket was unknown.

**Cause.** A node took its own applying for final, in three places. It showed a ticket from the log at once. It told its peers to forget a journal's batch once it had applied the fold. And it gave a repeated miss the ticket that it found in its store.

**Fix.** From format 4 a node asks its peers whether they have applied the entry too (`Witnesses`), and all three wait for a majority. A peer that has skipped something which the asker has not is no witness. A repeated miss whose ticket does not stand yet goes to the journals again, so it still waits for no state loop.

**Test.** `FailedCommandTest.noTicketThatWasShownIsLost`, for a ticket from the journals and one from the log, each asked for twice. Both fail without the wait.

**Cost.** A ticket that goes through the log waits for one more round trip in the island, and for a second member to have applied it. Each entry with new tickets costs a few small messages. In format 3 nothing changes, since earlier versions cannot answer.

**Ways not taken.** A verdict in the log for each such entry would cost a sync and a row for ever. Waiting at the fence would need a new view for every fold, which all lookups would feel.

## What the independent checks tried

The independent check ran three islands through 14 kills, pauses, partitions, empty or full disks and changes of members, and none of 4,189 tickets was lost or answered twice. With one gateway of three down, new and repeated misses got their tickets within 50 ms. It could not make real gateways skip an entry, so only the simulation covers that.
