# A delayed call by curl undid a later change (M9)

Script: `delayed_curl_undoes_later_change`. Found by a reading of the limits.

**How it showed.** The path delayed a call and its close by 7 s, and a deleted record came back. So did a datagram from another address. The manual listed both as limits.

**Cause.** A call without a stamp had no date, and a datagram was held only against its own address.

**Fix.** Both have a date, under [one date for every change](../delayed-changes.md#one-date-for-every-change). A call that is held up whole, with its handshake or on a reused connection, shows no stall, and stays a limit. Demanding a stamp would end that, and break every script that uses `curl`.

**Cost.** A live client that stalls for 2 s gets 409 if another changed one of its names meanwhile.

**Test.** `StampsTest.norOneWithoutAStampThatStallsInItsBodyOrBeforeItsHead` and `oneWithoutAStampIsJudgedByItsOwnNames`.
