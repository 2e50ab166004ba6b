# A link that was made one-way stayed silent

Script: `link_made_one_way_stays_silent`. Found by an independent check.

**How it showed.** After a plan without the failed direction, nothing was sent.

**Cause.** Only an answer on that link ended a silence.

**Fix.** A hop with no way back ends its silence and forgets its rate, whether a new plan or time has brought that about.

**Tests.** `OutdatedLessonTest.aSilenceEndsWhenThePlanLeavesNoWayBack`.

**Cost, and what was rejected.** Packets that it held are then sent once, and left to their source.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
