# An upgrade during an opening made the subscriber skip serials

Script: `upgrade_during_opening_skips_serials`. Found by the independent check of the [fix for half-opened feeds](half_opened_feed_stops_other_subscribers.md), which had caused it.

**How it showed.** An opening of 9,000 zones was cut short, the origin was upgraded from 0.3, and a zone whose position was still to come skipped 300 serials.

**Cause.** Format 3 forgets an opening subscriber's places, and releases nothing meanwhile. Format 4 dropped that guard, also for an opening that had begun in format 3.

**Fix.** Entering format 4 marks such subscribers, and the guard stays until their opening ends.

**Test.** `HandoverTest.anOpeningThatIsCutShortHoldsUpNobodyAndKeepsItsHistory` now also upgrades in the middle. Without the fix the history was released.

**Cost.** That feed releases no history until the opening ends, as in format 3.

## What the independent checks tried

The independent check ran the script again, which passed. It read that the mark is set only on entering format 4, is saved, and outlasts a second opening.
