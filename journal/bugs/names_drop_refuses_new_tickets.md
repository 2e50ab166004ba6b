# `names drop` refused tickets that were issued after it

Script: `names_drop_refuses_new_tickets`. Found by the independent check of the clients and connectors.

**How it showed.** After `names drop .` at the way-out island, 115 of 12,805 tickets for names that exist were answered `refused`. 0.3.0 has it too.

**Cause.** Each dropped name queues a wake that says that the name will not come. It was applied later to every ticket that waited for the name, although a new ticket had wanted the name again. Idle expiry and trimming take the same path.

**Fix.** From format 4 such a wake leaves the tickets waiting if the island's own resolver is to bring the name. Its answer, or its giving up, wakes them again.

**Test.** `OutsideTest.aDropRefusesNoTicketOnceItsNameIsWantedAgain`.

**Cost.** None.

**An independent check reports:** "I ran `names drop` under load from two islands with a paused resolver, a full resolver and a 0.3.0 asker; none of 14,669 tickets was refused unless the resolver was full, and none was lost or answered twice."
