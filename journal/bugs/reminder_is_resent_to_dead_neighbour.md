# The whole log was sent to a dead neighbour over and over

Script: `reminder_is_resent_to_dead_neighbour`. Found by the check of the fixes to keys and plans. The fix of `wiped_relay_with_old_plan_stays_mute` caused it.

**How it showed.** With a plan of 8,000 contacts, a short hop carried the log again and again for as long as the neighbour was dead.

**Cause.** `HopSender` sent a silent neighbour's notices again as soon as their flights expired.

**Fix.** `Repeats` lets each notice leave once without delay. After that a lane's notices take turns, at most one a second and in a twentieth of the link.

**Test.** `LostStateTest.aDeadNeighbourIsNotSentALargePlanOverAndOver`. In a real minute 24,138 bytes leave, and 455,456 without the fix. At 60 times real time it is 91,180 and 3,736,340. The first form applied the limit for real time, a tenth of the link, to the fast case, where a real minute is an hour of the link. Each case now has its own limit.

**Cost.** A wiped neighbour that missed the first copy, and [does not answer an invitation](wiped_relay_gets_large_plan_slowly.md), gets a large log slowly: by calculation, 100 KB takes 75 s at 2 Mbit/s and 17 minutes at 16 kbit/s. The repeats never stop, as a neighbour with no plan cannot say that it is back. A long hop still repeats the log once a round trip, as it does any packet.

**An independent check reports:** "I wiped a relay under a plan of 8,000 contacts and started it 30 s later; traffic while it was dead fell from 1.8 to 0.5 MB, but recovery took 123 s against 11 s (FIND)."
