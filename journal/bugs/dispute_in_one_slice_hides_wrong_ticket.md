# A dispute in one slice hides a wrong ticket in another

Script: `dispute_in_one_slice_hides_wrong_ticket`. Found by the independent check of the cluster's fixes. **Open.**

**How it shows.** Two gateways have 40,000 pending tickets, and one ticket's name changes in the memory of one. `members-differ` names only the link's table, and the wrong member goes on saying 404 for the ticket. The script passes if the first slice that differs also holds the ticket's row.

**Cause.** A slice that differs is compared again until it is settled. So the other slices are not reached, and only the tables that differ in that slice are refused.

**Why it is open.** No fix was tried. The comparisons would have to go on through the other slices, and keep the doubt for each slice, though slices have no fixed bounds. Refusing tickets at any difference in the store is simpler, but stops them for faults that do not touch them.

**A related doubt, from reading the code.** The slice to compare next is kept in memory. A restarted leader may compare another, and agreement there ends the dispute until the difference is found again. One run did not show this.
