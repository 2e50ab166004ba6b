# An answered ticket stays refused after its name has shrunk

Script: `answered_ticket_stays_refused_after_name_shrinks`. Found by the independent check of the fixes to held names.

**How it shows.** A name is too large for 15 s after its ticket was answered. From then on the ticket reads `refused`, though the origin would send the name. The same follows a refusal by a resolver that had no room for a while (`answered_ticket_stays_refused_after_no_room`). No release has it.

**Cause.** The fix for [an unreadable ticket](grown_name_leaves_ticket_unreadable.md), 67c71e59, kept a refusal with no time limit, and a later read stored it in the ticket. Nothing asks again for a refused ticket.

**Fix.** That change is undone, with its test and its command `Refuse`.

**Test.** `AnsweredTicketsTest.aNameThatWasTooLargeForAWhileIsNotRefused`.

**Cost.** The earlier bug is open again: the ticket gives 503 while its name is too large.

**An independent check of the fix reports:** "The script passes: the ticket gave 503 once and then its records. The ticket package is again as it was before 67c71e59."
