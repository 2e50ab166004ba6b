# A slow reader without a key had others' updates refused

Script: `keyless_slow_reader_refuses_updates`. Found by the check of clients and access.

**How it showed.** A host with no key sent UPDATEs signed with an unknown key on 200 connections, and read no reply.
Three in four of a key holder's updates, transfers and signed queries got an unsigned `REFUSED`.

**Cause.** `KeyedExchange.admit` charged every request to one budget of 32 MiB before its key was checked, and gave that back only
when the client had taken the reply.

**Fix.** The key is [checked first](keyless_junk_stalls_signed_requests.md), so only a request with a valid one is charged. The charge ends
when the first reply is handed to the transport, which has its own limit on what is unsent. So a key holder who reads slowly shuts out nobody either.

**Tests.** `KeyedExchangeTest.strangersTakeNothingFromThoseWhoHaveAKey` (no key, an unknown key, and a real key's name with a wrong secret) and
`aKeyHolderWhoTakesNoReplyShutsOutNobody`. Without the fix, the next signed update got an unsigned reply in both.
`requestsThatAwaitTheirRepliesAreBounded` shows that the limit still holds. The script now has 0 of 106 requests refused.

**Cost.** None beyond that of checking the key first.

**Considered and dropped.** A share for each address, or a second budget for unchecked requests. A key works from any address and a UDP source
can be forged, so whatever waits before the check is shared with strangers.

## What the independent checks tried

The independent check sent 2,000 pipelined signed queries for a large answer, a signed update of 63 KB by TCP and by UDP, and signed updates after a flood of damaged requests. None was refused. It did not repeat the slow reader itself.
