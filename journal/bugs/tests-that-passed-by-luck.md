# Two tests in simulated time passed by luck

KT2. Found in [the trial of fewer stamps](../idle-sites.md#what-holds-the-branch-back), which also had the mends.

**An island that is formed again.** `RollbackTest.anIslandThatWasFormedAgainWithholdsAKeptCopyUntilItIsCurrent` failed at 31 of 60 moments, about a second apart. Its stand-in transport delivers in an entry with no command, and only commands ended the state loop's doze. Every entry now does, and all 60 pass. The test has three of the failing moments too. A first try, with ten moments within half a second, found none.

**The cost of a join.** `FleetTest.aJoinUnderHeadquartersOwnSuffixCostsTheSameInAnyFleet` counted 368 bytes against 297 on two of twelve seeds. Headquarters gathers acknowledgements for up to 0.5 s, and a site repeated its own sooner. A site now allows for the gathering. The test keeps its seed, and adds one that failed.

**Cost.** A site repeats a lost acknowledgement half a second later.

## What an independent check then tried

An independent check read both changes, and did not run the two tests. They alter only timers, and no replicated state or format.
