# A brief failure for A ended a ticket

Script: `brief_address_failure_ends_ticket`. Found by the independent check of the mends for outside names. Version 0.5.0 does not have it.

**How it showed.** After 8 s of SERVFAIL for A, a ticket for a new name's address was answered `unknown_type`.

**Cause.** Since [an earlier mend](failing_address_query_blocks_whole_name.md), A was among the types that a name is taken without after three failures.

**Fix.** A new name with no reply for A and no IPv6 address waits as long as one that fails wholly, and is then taken with what it has.

**Test.** `OutsideTest.aTicketWaitsForAFailingAddress`, seen to fail without the fix. `aNameWhoseAddressNeverComesIsTakenWithItsOtherRecords` shows that the wait ends.

**Cost.** Such a name's other types wait for up to an hour, which takes back a part of the earlier mend.

## Beside an IPv6 address

A name with an IPv6 address is still taken early, as the earlier mend requires. That ended its tickets for A (`ipv6-ends-ticket-for-ipv4`, and the script with `--ipv6`).

**Fix.** The verdict of such a name says that A is awaited, by listing the meta type 203 among its known types. `Fetcher` takes the mark off when A comes or has failed for too long. Meanwhile `Question.isMissedBy` keeps the tickets for A pending, with no further request, and each change of an outside name wakes its tickets.

**Tests.** `OutsideTest.aTicketWaitsForAFailingAddressBesideAnIpv6One` and `onlyTheTicketsForAFailingAddressWaitUntilItComesOrIsGivenUp`.

**A first attempt** passed those, and failed the script: the name counted as sound once it was taken, so A was tried again only after five minutes. It now goes on failing (`anAwaitedAddressIsSoonAskedForAgain`).

**Ways not taken.** Letting the whole name wait would hold back its IPv6 address for an hour. Making the lookup a miss would mislead all the code that looks up A only to follow a chain.

**Cost.** If A never comes, its tickets end up to an hour later. A DNS query for A still gets SERVFAIL with no ticket. An island that runs 0.5 ignores the mark.

**Changed checks.** Two tests fetched such a name by a ticket for A, and so demanded the fault. They now ask for AAAA, within the same time: `aFailingAddressHoldsBackNoAliasAndNoOtherType` and `anAliasKeepsItsAddressUntilItsFailingSuccessorIsGivenUp`.

**The script had a race.** It asked Mars at once after `resolver add` at Earth, and got 404 if the zone list was still on the link. Mars answers by the list that it has, as for any new zone. The script now waits for the list.

## What an independent check then tried

An independent check ran the script, which passed. While A failed, a new name with only AAAA was taken early, and one with only MX after half the bound. The script of the earlier mend still passed.

An independent check held tickets for an awaited address on two islands through restarts, a killed leader of three, aliases, overrides, `names drop`, a full resolver and `resolver remove`. Each ended, and the inboxes that were counted had each once. It found that an outage of the whole resolver ends such a ticket after an hour and not two days. The changed script still fails on the code before the fix, and is as strict.
