# A name that the resolver blocks was never denied

Script: `blocked_name_is_never_denied`. Found by the trials of public bug reports.

**How it showed.** A filtering resolver gives NXDOMAIN with neither RA nor AA. A blocked name's ticket stayed pending, and one that was blocked later kept its address.

**Cause.** `Inquiry` took any reply without those flags for that of a server which does not recurse.

**Fix.** NXDOMAIN counts without them. A server that does not recurse refuses or refers, and those still count as failures.

**Test.** `OutsideTest.aFilteringResolversDenialCounts`. Without the fix the ticket was not answered.

**Cost.** None was found.

## What the independent checks tried

The independent check ran the script again, and both blocked names were denied. By reading, referrals and refusals still counted as failures.
