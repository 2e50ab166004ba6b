# A dispute in one slice hides a wrong ticket in another

Found by the independent check of the cluster's fixes. **Open.** No script shows it reliably.

**How it showed.** Two gateways had 20,000 pending tickets, and one ticket's name changed in the memory of one. `members-differ` named only the link's table, and the wrong member said 404 for the ticket under that alarm for about 5 s, in three runs of three. It refused once a ticket table differed too.

**Cause.** A slice that differs is compared again until it is settled. So the other slices are not reached, and only the tables that differ in that slice are refused.

**Why it is open.** No fix was tried. The comparisons would have to go on through the other slices, and keep the doubt for each slice, though slices have no fixed bounds. Refusing tickets at any difference in the store is simpler, but stops them for faults that do not touch them.

**A related doubt, from reading the code.** The slice to compare next is kept in memory. A restarted leader may compare another, and agreement there ends the dispute until the difference is found again. One run did not show this.
