# A fork hid names that were merged before it

Script: `fork_hides_names_merged_long_before`. It has no id. Found by the independent check of [the mend that caused it](forked_parent_denies_merged_names.md).

**How it showed.** They missed until `adopt`, though F4 promises that the zone is served as it was.

**Cause.** A seam has no stamp, so a forked replica counted as behind all of them.

**Fix.** While the origin's timeline covers a replica's last change, `Remnants` notes which seams it has reached. A fork spares those.

The version of the list that brought a seam would not do. It is kept for a whole zone, and each complete list renews it.

**Test.** `BranchesTest.butItAnswersThoseThatWereMergedBeforeTheFork`, seen to fail without the fix. The origin goes back to a copy of its disk, or of its memory.

**Cost.** A feed's row gains `reachedSeams`. Names still miss if the replica forked before a heartbeat had covered it with the merge.

## What an independent check tried

An independent check merged zones before a fork, on the lost branch and on the new one, with a hub, an island behind it and a partial replica, and restarted those. The early names were answered and the late ones missed. When both branches merged one zone at one sequence during an outage, whole replicas took the two seams for one and denied a name that only the new branch had, as the forked zone is served as it was.
