# A wildcard that keeps changing holds back its zone's late verdicts

**Open.** K86.

**How it shows.** A wildcard over 2,000 held names changes every second, and 3,000 more names are ordered. They come over four sweeps, in about 80 s. With the wildcard at rest they take about 20 s.

**Cause.** Late verdicts for a zone that is swept all the time get in only one message for each seal.

**Test.** `replication.partial.KnownBugsTest.aWildcardThatKeepsChangingHoldsLateVerdictsBackForOneSweepAtMost`. It shows a delay, and no ticket that waits for good. Seed 430530, which starved a ticket, now passes, and 30 names that were asked one a second all came.
