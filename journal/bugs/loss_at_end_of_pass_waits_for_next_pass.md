# A loss at the end of a pass waited for the next

Script: `loss_at_end_of_pass_waits_for_next_pass`. Found by an independent check.

**How it showed.** One lost packet held a stream for a day, beside an open relay.

**Cause.** Its report was not due before the next pass, and the source waits for its own custody.

**Fix.** A flight is handed back if another custodian's way is open and arrives before the report is overdue, once an acknowledgement could have come. The update took 41 s.

**Tests.** `OutdatedLessonTest.whatTheEndOfAPassLosesTakesAnOpenRelay`.

**Cost, and what was rejected.** A source repeats nothing that was acknowledged. A relay cannot know, so it repeats the last round trip of its pass by the other way.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
