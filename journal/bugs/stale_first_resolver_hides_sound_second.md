# A stale first resolver hid a sound second one

Script: `stale_first_resolver_hides_sound_second`. Found by an independent check of version 0.5.0.

**How it showed.** The first address served expired answers, and the zone went stale though the second had the new address.

**Cause.** An expired answer counted as a success until after the failover.

**Fix.** `Inquiry.ask` treats it as a failure of that address, and falls back on it only if the other has nothing better.

**Test.** `OutsideTest.anExpiredAnswerCountsOnlyIfTheSecondAddressHasNoBetter`, seen to fail without the fix.

**Cost.** Each expired answer costs a query at the other address, and its timeout if that is silent.

## What an independent check then tried

An independent check read the change and ran the script. The second resolver's address came within 5 s.
