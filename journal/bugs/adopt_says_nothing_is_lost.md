# `adopt --dry-run` said that nothing would be lost

Script: `adopt_says_nothing_is_lost`. Found by the check of the operator's tools.

**How it showed.** Earth went back to a snapshot, took five other updates, and was backed up and restored. Tharsis had the only copy of three updates. Its dry run said that adopting loses nothing, and the adoption deleted them.

**Cause.** A restored origin told only each zone's last sequence. A replica that was no further counted as intact, whatever its history. One that was further got a wrong count.

**Fix.** In format 4 the restore notes heads with their checks: each zone's last, and up to 31 at which replicas stood. A replica believes a count only if its own history has the same head. Otherwise the zone is listed as one that may lose any change. A bare sequence is no longer believed.

**Test.** `AdoptionLossTest.aBackupOfAnotherHistoryVouchesForNothing`, with a backup that is shorter, as long and longer, in both formats. Without the fix it got an intact zone or a count.

**Cost.** There is a new table and a new message. The forecast says "any change" more often: for a backup of format 3, for a replica that stopped between the noted heads, and for one that no longer keeps the history at the backup's head.

**Rejected.** The last head alone cannot vouch for a replica that is behind it, which is usual in a blackout. A check for every sequence would mean replaying all the history at a restore.

## What the independent checks tried

The independent check restored an origin whose replicas were level, behind, ahead, and on another history of the same length. The forecast was right for each zone, both at a hub and at the island behind it.
