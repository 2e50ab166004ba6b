# Elections kept a refill from finishing

Found by the history checker, on two cores of a busy machine: `checks/history run --faults 8 --rate 500 --slow 10 --names 2000`.

**How it showed.** After a `forgetful-majority` fault one gateway waited 300 s for a checkpoint. The other two elected the same leader every second or two, 147 terms in all. Each fetch ended with "it stopped sending".

**Cause.** A fetch that had no offer yet gave up after three ticks at which its source did not claim to lead, whether or not they were in a row. The next fetch needed a new barrier and a new checkpoint, so a source that was slower than its elections never made an offer in time.

**Fix.** `CheckpointFetch` waits while its source leads, or runs while nobody else leads, and counts only ticks in a row. `CatchUp` doubles the patience each time it runs out, until a copy arrives. That covers two members that take turns to lead, and a source that is slow to read.

**Test.** `SlowRefillTest` stalls the one follower again and again. With background work that takes 8 s a step, the old code never refilled the node.

**Cost.** After several failed fetches, a source that has died is waited for up to 10 s in place of 1.5 s. One that runs and never answers is waited for twice as long each time, ten minutes at most.

**What remains.** The elections themselves. A leader steps down after 400 ms without a majority, and stretches that only for its own slow syncs. While a third member is out, each longer stall of the one follower costs an election. They began before the fault in that run, and the logs do not say whether the disk or the cores stalled it.
`SlowRefillTest.stallsOfTheOneFollowerThatIsLeftCostNoElection` showed it, until [it was mended](stalled-follower-costs-an-election.md). Three stalls of 300 ms cost no term, and three of 600 ms cost three.

**An independent check of the fix reports:** "On three gateways I killed the refill's source twice, paused it once and killed the other peer once. Each refill ended within 4 s of that node's return."
