# A cap raised the alarms of a broken link

Script: `cap_raises_alarms_of_a_broken_link`. Found by an independent check.

**How it showed.** `stream-gap` and `unacknowledged` blamed relays and addresses.

**Cause.** Neither asked whether the way has a cap.

**Fix.** Both name a cap on the way, and the party whose `link-capped` shows whether it is the cause.

**Tests.** `RealLinkTest.alarmsThatACapMayCauseNameIt`.

**Cost, and what was rejected.** None. They are still raised, since the receiver cannot tell a cap from a loss.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
