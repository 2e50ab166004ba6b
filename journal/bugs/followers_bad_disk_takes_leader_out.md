# A follower's bad disk took the leader out of the log

Script: `followers_bad_disk_takes_leader_out`. Found by the check of other checks' suspicions.

**How it showed.** An empty follower spoiled each checkpoint that it fetched. At each try the leader raised `disk-failed` and left the log.

**Cause.** The leader believed the report of a bad copy without reading its own files.

**Fix.** The report only makes the leader check its own checkpoint at once.

**Test.** `LargeZoneFileTest.aCopyThatTheReceiversDiskSpoilsLeavesTheSenderInTheLog` met `disk-failed` without the fix.

**Cost.** The leader reads its checkpoint through at each try of such a follower.

## What the independent checks tried

The independent check only read this fix, and found no fault.
