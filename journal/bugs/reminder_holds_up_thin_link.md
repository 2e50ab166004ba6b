# A reminder held up a thin link

Script: `reminder_holds_up_thin_link`. Found by the check of the fixes to keys and plans. The fix of `wiped_relay_with_old_plan_stays_mute` caused it.

**How it showed.** After a short stop, a neighbour that had lost nothing got an update only once a plan of 8,000 contacts had crossed again at 16 kbit/s.

**Cause.** The reminder waited in the lane of notices, ahead of replies and updates.

**Fix.** It has a lane of its own, `CustodyQueue.reminders`, which goes first while the neighbour is silent and otherwise last. A neighbour that can answer asks for what it lacks in the usual way.

**Test.** `LostStateTest.aNeighbourThatHasLostNothingGetsUpdatesAheadOfTheReminder`. 4,395 bytes leave before the update is applied, and 137,675 without the fix. Its first form ran at 60 times real time, and failed with the fix too: the update left first, but each 50 ms that it took to be saved and applied let 24 kB of the reminder follow it.

**Cost.** The reminder is not withdrawn, so it still crosses when the link has nothing else to carry.

**An independent check reports:** "I only restarted a relay on its store after 30 s under a plan of 99,994 contacts at 2 Mbit/s, and the waiting update arrived in 3 s; no thin link was tried."
