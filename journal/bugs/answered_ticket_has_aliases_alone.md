# An answered ticket passed its aliases off as a whole answer

Script: `answered_ticket_has_aliases_alone` (K31), in `checks/known/`. It was a documented limit. **The reply is now marked. The missing records have no fix**, so the script still fails.

**How it showed.** An alias was pointed at another island's name while the link to that island was down. Its answered ticket gave 200 and `ok`, with the alias and no address. Only the field `awaiting` told it from a whole answer, and `interisland lookup` left that out and exited with 0.

**Cause.** A ticket's answer is looked up at each read, and a chain that ended at a missing name was given the status `ok`.

**Why the records cannot be given.** Let the alias be in one of the island's own zones. Its update must be taken with every link down, and once it is acknowledged no reply may show the serial before it (P2). The new target has never been sent to this island.
So a reply can have the old alias with its address, which is an older serial; or the new alias with the old address, which no zone ever said (P1); or the new alias alone. Holding a replica at its old serial until the target has come would not cover this case, and would freeze a zone for a blackout.

**Fix.** The reply keeps its 200 and `awaiting`, and has the status `incomplete`, in a ticket and in an inbox. `interisland lookup` names what is awaited and exits as for a pending ticket. With `--wait` it goes on waiting, as the dashboard does.

**Test.** `ApiServerTest.aTicketThatEndsAtAnAliasDoesNotPassForAWholeAnswer`. Without the fix the status is `ok`.

**Cost.** A program that lists the statuses must learn one more.

## What the independent checks tried

The independent check read the argument and the new reply's code, and saw no way to give the missing records.
