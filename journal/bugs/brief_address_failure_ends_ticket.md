# A brief failure for A ended a ticket

Script: `brief_address_failure_ends_ticket`. Found by the independent check of the mends for outside names. Version 0.5.0 does not have it.

**How it showed.** After 8 s of SERVFAIL for A, a ticket for a new name's address was answered `unknown_type`.

**Cause.** Since [an earlier mend](failing_address_query_blocks_whole_name.md), A was among the types that a name is taken without after three failures.

**Fix.** A new name with no reply for A and no IPv6 address waits as long as one that fails wholly, and is then taken with what it has.

**Test.** `OutsideTest.aTicketWaitsForAFailingAddress`, seen to fail without the fix. `aNameWhoseAddressNeverComesIsTakenWithItsOtherRecords` shows that the wait ends.

**Cost.** Such a name's other types wait for up to an hour, which takes back a part of the earlier mend.

**What is left.** A name with an IPv6 address is still taken early, as the earlier mend requires, and that ends its tickets for A. To keep only those pending, the asking island would have to learn when the origin gives A up. We did not try that. `OutsideTest.aTicketWaitsForAFailingAddressBesideAnIpv6One` is expected to fail, as `ipv6-ends-ticket-for-ipv4`.

## What an independent check then tried

An independent check ran the script, which passed. While A failed, a new name with only AAAA was taken early, and one with only MX after half the bound. The script of the earlier mend still passed.
