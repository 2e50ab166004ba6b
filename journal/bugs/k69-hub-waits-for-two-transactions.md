# A hub passes on neither of two large transactions until both are whole

**Open.** K69.

**How it shows.** Two zones each get a large transaction. Both are whole at the hub after 31 s, and only then does it begin to pass them on. Seeds 208854 and 314804 still fail, the second now with a `feed-stalled` alarm.

**Cause.** The origin sends the zones' pieces in turn, so both end together. A hub passes on only what is whole.

**Test.** `replication.feed.KnownBugsTest.aHubBeginsToPassOnTwoLargeTransactionsLongBeforeBothAreWhole`.
