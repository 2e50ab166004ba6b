# Restarts let an old snapshot outvote a saved update

Script: `restarts_let_old_snapshot_outvote_saved_update`. Found by the independent check of the core.

**How it showed.** Of five gateways, C went back to a snapshot and started nine times beside D, which knew no better. E had heard C since the snapshot, but accepted it.

**Cause.** Peers compared counts, and each start raised C's.

**Fix.** A folder lists its runs, and must confirm that it has been through the one that a peer remembers. The same loss needed no restart if E reached D but not C, so peers now pass on what they remember. See [the design](../one-folder-for-a-member.md).

**Test.** `OneFolderTest.aSnapshotIsFoundOutHoweverOftenItStarts`, whose three cases fail without the fix. Its first form passed without it: the dead leader's last append reached the snapshot and gave it away.

**Cost.** A start takes one more round trip and one sync at each peer, and adds about 25 bytes to the log's store until the next refill.

## What an independent check then tried

An independent check ran the script four times, and the snapshot never counted. Two of those runs failed at the script's last look, as C was still refusing; where that was timed, C answered 0.3 s later. Under load, old snapshots were refilled, one of 0.5.0 among them, and gateways that lost power five times in a row as they started all came back.
