# A wildcard that kept changing held back its zone's backlog of misses

K86. It was a documented limit.

**How it showed.** A wildcard over 2,000 held names changed every second, and 3,000 more names were ordered. They came over four sweeps, in about 80 s. With the wildcard at rest they take about 20 s.

**Cause.** There were two. The origin let only 400 of the requests that a sweep had held up join its seal. And the asker took only one late reply between a seal and the zone's next section.

**Fix.** From format 4 a sweep goes on through the held-up requests, until it has doubled. At the asker, [a zone's waiting verdicts](forked_zone_blocks_bulk_replies_of_other_zones.md) all go in at its seal.

**A failed attempt.** We first mended the asker alone, and had the next sweep wait until the held-up requests were answered. The test still took three sweeps, since requests kept arriving during the second.
That wait was also unsafe: a flood of requests with a better turn would have kept the zone from any seal.

**Test.** `WaitingNamesTest.aWildcardThatKeepsChangingHoldsLateVerdictsBackForOneSweepAtMost`. Without the fix it counts four seals, where two may be. Seed 430530, which starved a ticket, had passed before this fix, as its story changed with the code.

**Cost.** A sweep with a backlog takes up to twice as long, and each name that joins it crosses the link twice. A backlog that is many times its zone's held names still takes several sweeps, each about twice the last.

## What the independent checks tried

The independent check changed two wildcards every second under a stream of misses, while the asking island was upgraded node by node and restarted. All 2,885 tickets were answered once, with 2,884 requests. It did not count the sweeps.
