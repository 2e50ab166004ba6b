# A removed party kept its alarms

Script: `removed_party_keeps_alarms`. Found by the check of the operator's tools.

**How it showed.** After `party remove luna`, Earth kept `misses-unanswered` and `unacknowledged` for it for good.

**Cause.** The requests and streams of a party were judged whether or not it was still in the federation.

**Fix.** Nothing is awaited of a party that has left. Its messages stay, in case it is taken back.

**Test.** `AlarmsTest.nothingIsAwaitedOfAPartyThatWasRemoved`. Without the fix both alarms stay.

**Cost.** None was seen.

## What the independent checks tried

The independent check removed a subscriber that had been silent for 35 days. `history-held` cleared, though not at once.
