# Restarts let an old snapshot outvote a saved update

Script: `restarts_let_old_snapshot_outvote_saved_update`. Found by the independent check of the core.

**How it showed.** Of five gateways, C went back to a snapshot and started nine times beside D, which knew no better. E had heard C since the snapshot, but accepted it.

**Cause.** Peers compared counts, and each start raised C's.

**Fix.** A folder lists its runs, and must confirm that it has been through the one that a peer remembers. The same loss needed no restart if E reached D but not C, so peers now pass on what they remember. See [the design](../one-folder-for-a-member.md).

**Test.** `OneFolderTest.aSnapshotIsFoundOutHoweverOftenItStarts`, whose three cases fail without the fix. Its first form passed without it: the dead leader's last append reached the snapshot and gave it away.

**Cost.** A start takes one more round trip and one sync at each peer, and adds about 25 bytes to the log's store until the next refill.
