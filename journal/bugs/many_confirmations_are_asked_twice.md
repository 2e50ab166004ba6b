# Past a host's first 256, each confirmation was requested twice

Script: `many_confirmations_are_asked_twice`. Found by the check of links, feeds and misses.

**How it showed.** A host asked for 1,000 confirmations in a whole zone. Most took two requests and two round trips.

**Cause.** The origin answers those by late replies, which name no version. So they could not count as confirmations, and each name was asked for again.

**Fix.** A late verdict is never newer than the seal that goes before it. From format 4 the island keeps the version of each whole zone's last seal, and the verdict confirms once the replica has reached that. No message changes.

**Test.** `WaitingNamesTest.aLateReplyConfirmsOnceTheWholeZoneHasReachedIt`, which also sees that none is answered too soon. Without the fix 400 names take 544 requests.

**Cost.** One row for each such zone. An apex whose two verdicts are over 32 KiB is still asked for again.

## What the independent checks tried

The independent check asked for 700 confirmations three times, each time while the replica was 14 or more serials behind the update that added the names. Each took one request, and none was answered too soon.
