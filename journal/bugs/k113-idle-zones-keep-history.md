# Zones that fell idle keep more than their share of history

**Open.** K113.

**How it shows.** Twelve zones of one record each change in turn, and then fall idle. Ten minutes later they keep 178 MiB of history, where the budget is 128.

**Cause.** A zone's share shrinks as others get history, but an idle zone is not trimmed again.

**Test.** `replication.feed.KnownBugsTest.zonesThatFellIdleGiveUpHistoryOnceOthersShareTheBudget`.

**Why it is still open.** No fix was built. Trimming all zones whenever their number doubles is one long step with 40,000 zones, and still leaves twice the budget.
A walk in slices needs a new command, and must keep what each subscriber and kept copy needs. A mistake there loses history, while the bug costs only disk.
