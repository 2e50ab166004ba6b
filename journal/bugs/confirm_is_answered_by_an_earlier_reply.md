# A denial that is older than a ticket confirms it

**Fixed.** Script: `confirm_is_answered_by_an_earlier_reply`. Found by an independent check of 0.5.0.

**How it showed.** A name was saved, and then looked up with `confirm=true`. The ticket read `nxdomain`, by the reply to an earlier request.

**Cause.** A new ticket joined a request that had left already.

**Fix.** `LateTickets` notes the first confirming ticket that begins to wait for a requested name. A wake carries the number of the last ticket that it speaks for, and `Resolution` asks again for later ones. The note is kept with the tickets, so the rows of ordinary misses do not grow. A reply for a name whose request has not left confirms nothing.

**Test.** `ConfirmationsTest.aDenialConfirmsOnlyTheTicketsFromBeforeItsRequest`.

**Cost.** One more round trip for such a ticket. A name still has one request outstanding.

**A lead that was right.** A gateway that had gone back to its checkpoint gave out, for `confirm=true`, a ticket that it had shown as answered. `BatchingIssuer` now leaves such lookups to the log until the store has caught up. The test is `aGatewayThatRebuildsItsTicketsGivesNoOldOneToConfirm`.

## What an independent check then tried

An independent check saw the script pass. A host that repeated the very same lookup got its pending ticket again, and the older denial (`repeated_confirm_gets_earlier_denial`). A note whose tickets a feed had answered stayed stored, and cost a later lookup a second request (`old_late_mark_costs_second_request`). The gateway that rebuilds its tickets was only read.
