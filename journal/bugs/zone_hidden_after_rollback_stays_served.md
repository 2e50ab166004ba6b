# A zone that is hidden after a rollback stays served at a replica

Script: `zone_hidden_after_rollback_stays_served`. Found by the independent check of the fixes to moves and secondaries. **Open.**

**How it shows.** Earth goes back to an older copy of its folder, adds two lost zones again in the other order, and hides one. Luna, which held both, still serves the hidden one a day later, under `forked-history`.

**Cause.** By reading, `Heartbeats` keeps a zone [whose number now stands for another apex](zone-number-given-out-twice.md) as one that the origin forgot. The list cannot say that the origin has since hidden it.

**Why it is open.** No fix was tried. The origin could say that it has hidden an apex that a subscriber reports as forked. That needs a new message, and there was no time left to have one checked.

**Way round.** `adopt` at the replica.
