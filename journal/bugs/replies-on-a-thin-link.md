# A backlog of replies kept to a thin link

Part of known bug KC31, with no script. It was [left by an earlier fix](ways-that-are-not-left.md).

**How it showed.** Two megabytes of replies stayed on 8 kbit/s, beside 2 Mbit/s that were 50 ms slower.

**Cause.** Only bulk overflowed to a wider way.

**Fix.** Replies overflow too, by their own load. Since hosts wait for some, the wider way may be at most 4 s slower.

**Tests.** `dtn.stream.KnownBugsTest.aBacklogOfRepliesLeavesAThinWayForAWideOne`, which fails without the fix.

**Cost.** None was measured.

## What an independent check then tried

An independent check read the change, and found no fault. It did not try it on real processes.
