# An answered ticket cannot be read once its name has grown too large

Script: `grown_name_leaves_ticket_unreadable`. Found by the independent check of the core.

**How it shows.** A name grows past 512 KiB after its ticket was answered. Every read of the ticket gives 503 and requests the name again, and the inbox is held up.

**Cause.** An origin's refusal reached only pending tickets.

**Fix.** Each gateway remembers in memory which names were refused when they were asked for again (`Refusals`). From format 4, a read of such a ticket marks it as refused through the log. It keeps its place in the inbox, and shows the records again whenever the name is held. The same holds for a name whose zone was removed or hidden.

**Test.** `AnsweredTicketsTest.aNameThatGrowsTooLargeIsRefusedAndNotAskedForAgain`.

**Cost.** One log entry at that read. A gateway that has restarted before the read may request the name once more. Reads of a marked ticket no longer request its name.
