# Zones that fell idle keep more than their share of history

**Open.** K113.

**How it shows.** Twelve zones of one record each change in turn, and then fall idle. Ten minutes later they keep 178 MiB of history, where the budget is 128.

**Cause.** A zone's share shrinks as others get history, but an idle zone is not trimmed again.

**Test.** `replication.feed.KnownBugsTest.zonesThatFellIdleGiveUpHistoryOnceOthersShareTheBudget`.
