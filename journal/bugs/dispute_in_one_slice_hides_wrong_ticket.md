# A dispute in one slice hid a wrong ticket in another

Found by the independent check of the cluster's fixes. No script showed it reliably.

**How it showed.** Two gateways had 20,000 pending tickets, and one ticket's name changed in the memory of one. `members-differ` named only the link's table, and the wrong member said 404 for the ticket under that alarm for about 5 s, in three runs of three. It refused once a ticket table differed too.

**Cause.** A slice that differed was compared again until it was settled. So the other slices were not reached, and only the tables that differed in that slice were refused.

**Fix.** A slice already has a place of its own in the zones and in each table. Now only the parts that differ keep their place, and the others move on. A part that is held is refused as a whole, so nothing is lost by not reading the rest of it. No message or entry changed.

**Test.** `AstrayTest.aDisputeInOneTableHidesNoWrongTicketInALaterSlice`. Without the fix the tickets never came into doubt.

**Cost.** None. A wrong row is still answered until its slice has its turn, as outside a dispute.

**Ways not taken.** Keeping a doubt for each slice is hard, as slices have no fixed bounds. Refusing tickets at any difference in the store stops them for faults that do not touch them.

A restarted leader also forgot the slice. [The greetings now carry it](member_added_in_dispute_answers_wrongly.md).

**An independent check of the fix reports:** "Only read; I saw no fault in the change, and did not run a dispute that spans two slices."
