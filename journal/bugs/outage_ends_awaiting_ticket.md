# A resolver's outage ends a ticket that awaits an address

Script: `checks/mended/outside-names/outage_ends_awaiting_ticket.py`. It has no id. Found by the independent check of [the mend for a failing A query](brief_address_failure_ends_ticket.md), which missed it.

**How it shows.** A new outside name's AAAA works, and its A fails. The whole resolver then fails for an hour. The ticket for A is answered `unknown_type`, where the manual has it wait two days if nothing works.

**Cause.** `Fetcher.Look.withWait` gave up by time alone. It lacked `failNew`'s test that other names work.

**Fix.** A look that fails wholly gives A up only if another look had succeeded after the hour, and before this one began, or after two days.

**Test.** `OutsideTest.anAwaitedAddressOutlastsAnOutageOfTheResolver`.
