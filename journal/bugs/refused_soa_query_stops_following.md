# A primary that refused queries was copied once

Script: `refused_soa_query_stops_following`. Found by trials of public bug reports.

**How it showed.** A hidden BIND allowed transfers but not queries. `primary add` worked, and no change ever arrived.

**Cause.** Each check ended at the refusal of its SOA query.

**Fix.** `SoaQueries` then asks for an IXFR, and takes the SOA that opens it. The rest of the check is unchanged, so an older serial is still noticed.

**Test.** `SoaQueriesTest.aPrimaryThatRefusesQueriesIsFollowed` stayed at serial 1 without the fix.

**Cost.** With such a primary, each change starts one IXFR that is dropped after its first message.

## What the independent checks tried

The independent check followed an NSD whose `allow-query` left the gateway out, through 16 changes. It ended at the primary's serial, with no alarm.
