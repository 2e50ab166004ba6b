# In a half-upgraded island, a repeated confirmation is refused every time

Script: `repeated_confirm_is_refused_in_upgrade`. Found by the independent check of the fixes to confirmations, tickets and preloads. [The fix for spent tickets](new-miss-gets-answered-ticket.md) caused it.

**Promise.** docs/reference/misses.md allows this refusal only while a name arrives.

**How it shows.** One gateway of three is upgraded from 0.3. A host asks it with `confirm=true` for an alias whose chain leaves a remote zone for a local one, comes back, and ends at no name. The first lookup gets a ticket. The next nine all get 503, "the name is just arriving; ask again". A gateway of 0.3 gives the denial, and main before the fix gave the ticket.

**Harm.** Small: one kind of question is refused at the upgraded gateways. By the code that lasts until format 4.

**Cause.** The client's walk has format 4's `endZone`, and the command's has format 3's. So `Tickets.issue` sees no miss and calls the ticket spent, while `LookupRoutes` still sees one, and refuses. Any other difference between the two walks would do the same.

**Fix.** `Tickets.issue` calls a ticket spent only from format 4, where the two walks are the same.

**Test.** `SpentTicketsTest`.

**Cost.** Until the island enters format 4, a lookup that its name overtakes can be given a ticket that was answered before, as in version 0.3.

**An independent check of the fix reports:** "Its script passes. While the other two gateways were upgraded from 0.3 and the island entered format 4, none of 94 repeated confirmations was refused, and all 40 tickets read nxdomain."
