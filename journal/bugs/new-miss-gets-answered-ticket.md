# A new miss was told `pending` with a ticket that it had read long before

Script: `new_miss_gets_answered_ticket`. Found by the independent check of the clients.

**How it showed.** Hosts fetched a name and read their inboxes, and the name was dropped. Some asked again just as it came back. They were told `pending`, and nothing new entered their inboxes.

**Cause.** If the name came between the lookup and the log entry, `Tickets.issue` gave the requester's last ticket though it was answered, and the caller reported it as pending.

**Fix.** [From format 4](repeated-confirm-is-refused-in-upgrade.md), the result says that the ticket is spent, and HTTP and DNS then look the name up again and give the answer. Only the proposing gateway reads that result, so the state and the formats are unchanged.

**Tests.** `ApiServerTest.aMissThatItsNameOvertakesIsNotGivenAnEarlierTicket` and `DnsServerTest.aMissWhoseTicketIsSpentIsLookedUpAgain`.

**Cost.** Such a lookup takes a second fence round. If that still misses, it is refused, with 503 or EDE 14.

**A way not taken.** A new ticket each time would put a second answer into the inbox of every host whose retry races with its first reply.

**An independent check of the fix reports:** "The script passes, and in 4,800 racing DNS lookups on three gateways all 766 pending tickets reached their inboxes. In a half-upgraded island the fix refuses one kind of repeated confirmation every time: repeated_confirm_is_refused_in_upgrade."
