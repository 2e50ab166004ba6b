# A forked parent denied the names that were merged into it

Script: `forked_parent_denies_merged_names`. It has no id. Found by the independent check of the core at b7f7baa8.

**How it showed.** An origin's disks went back, and it merged a child into its parent. A subscriber dropped the child, and its forked parent denied a name that both histories had.

**Cause.** `Remnants` compared sequences, and the lost branch had the higher one.

**Fix.** A replica that is known to have parted from its origin's branch counts as behind every seam of its epoch.

We thought of sparing the seams from before the fork by asking whether the replica has a name there. A wildcard or a leftover record passes that test too, and a seam has no stamp, so we dropped it.

**Test.** `BranchesTest.aForkedParentDoesNotDenyTheNamesThatWereMergedIntoIt`, seen to fail without the fix.

**Cost.** From a fork until its adoption, names below any cut that the zone has absorbed miss, even if that was before the fork.

## What an independent check then tried

An independent check ran the script, and saw no denial in 30 lookups. It then merged a child before the fork. That child's name missed in 20 of 20 lookups, while the alarm said that the zone was served as it was: `fork_hides_names_merged_long_before`.
