# After a disk went back, a ticket showed another host's lookup

Script: `rolled_back_ticket_shows_another_hosts_name`. Found by an independent check of 0.5.0.

**How it showed.** Bob was given the ID that Alice had got before the rollback, and she read his name and answer.

**Cause.** The ID of a repeated question's ticket came from the epoch and a counter alone, and the counter went back with the disk.

**Fix.** The stamp in such an ID is a keyed hash of the epoch, the requester and the question. Each ticket stores its stamp, so old IDs hold. IDs in the journals are derived, and are unchanged.

**Test.** `AnsweredTicketsTest.aNumberThatIsGivenOutAgainMakesAnotherIdForAnotherHostOrQuestion`.

**Cost.** Two bytes for each such ticket.

## What an independent check then tried

An independent check had 0.5.0 issue seven tickets, first and repeated ones, and killed it with four just issued. After the upgrade all seven IDs held, and each was in the inbox once. The script also passed.
