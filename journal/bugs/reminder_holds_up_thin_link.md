# A reminder held up a thin link

Script: `reminder_holds_up_thin_link`. Found by the check of the fixes to keys and plans. The fix of `wiped_relay_with_old_plan_stays_mute` caused it.

**How it showed.** After a short stop, a neighbour that had lost nothing got an update only once a plan of 8,000 contacts had crossed again at 16 kbit/s.

**Cause.** The reminder waited in the lane of notices, ahead of replies and updates.

**Fix.** It has a lane of its own, `CustodyQueue.reminders`, which goes first while the neighbour is silent and otherwise last. A neighbour that can answer asks for what it lacks in the usual way.

**Test.** `LostStateTest.aNeighbourThatHasLostNothingGetsUpdatesAheadOfTheReminder`.

**Cost.** The reminder is not withdrawn, so it still crosses when the link has nothing else to carry.
