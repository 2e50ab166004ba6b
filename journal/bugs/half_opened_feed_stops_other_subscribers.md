# One subscriber's opening stopped the others

Script: `half_opened_feed_stops_other_subscribers`. Found by the check of links, feeds and misses.

**How it showed.** Tharsis opened its feed of 9,000 zones anew, and its link was cut after the first of three messages. Luna got no change meanwhile, and never got the one that was made then.

**Cause.** A new session forgot the subscriber's own place. So that no history would go, `Serving.settle` returned at once while anyone was opening. It therefore marked no zone as due either.

**Fix.** In format 4 the old place stands until the opening replaces it, and `settle` does not wait. A hub therefore also goes on reporting a subscriber that is opening. In format 3 it still releases no history, but marks the zone as due, which is not replicated.

**Test.** `HandoverTest.anOpeningThatIsCutShortHoldsUpNobodyAndKeepsItsHistory`, in both formats. Without the fix the other subscriber never caught up.

**Cost.** None was seen.

## What the independent checks tried

The independent check ran the script, which passed, and then upgraded an origin from 0.3 while an opening was cut short. The subscriber skipped 300 serials, which it did not on 0.3 (`upgrade_during_opening_skips_serials`).
