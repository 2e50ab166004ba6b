# A use takes back an operator's drop of a name

Script: `use_takes_back_names_drop`. Found by the independent check of the fixes to held names.

**How it shows.** `names drop` is given in a blackout. The name passes its idle limit, is looked up once, and is still held when the link returns. No release has it.

**Cause.** The fix for [a name that is used in a blackout](name_used_in_blackout_is_dropped.md) did not record an order. The review marked the name as idle, and the use then cancelled every request to forget it.

**Fix.** An order has its own stage in the name's row, `ORDERED`, which neither the review nor a use changes. It lasts until the origin's reply drops the name, or answers a new request for it.

**Test.** `NamesInUseTest.norOnceTheDroppedNameHasFallenIdle`, with an order that is queued over a restart, and with one that has left.

**Cost.** One more read of the row for each answer.

**Not chosen.** Ending the stage when the request leaves: in an unplanned blackout it leaves at once, and a use after the review would subscribe to the name again.

**An independent check of the fix reports:** "The script passes, also with three gateways of which one was killed and started after the order."
