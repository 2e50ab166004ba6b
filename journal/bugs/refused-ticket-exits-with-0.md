# `lookup --wait` took a refusal for an answer

Found by the independent check of clients (`refused_ticket_exits_0`), on 47f2fd86d. A ticket that was answered `refused` printed no cause, and the command exited with 0.

**Cause.** Such a ticket comes with HTTP 200, and the command told only `pending` from the rest.

**Fix.** It prints the cause and exits with 1, as the manual says. It cost nothing.

**Test.** `LookupCommandTest`.
