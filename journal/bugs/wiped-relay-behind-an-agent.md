# A wiped relay got a large plan slowly behind an agent, or the second time

Known bug KC33, left over from [the first such fault](wiped_relay_gets_large_plan_slowly.md). It has no script.

**How it showed.** An update took over five minutes.

**Cause.** A relay with no plan did not know through which agent to answer. One that had answered without reporting was never invited again.

**Fix.** A probe can name the agent, and the run of the neighbour that has answered in vain (`Frame.Summons`). Any other run answers. A party at 0.5 takes it for a plain probe.

**Tests.** `LostStateTest.soDoesOneThatAllReachThroughAgents` and `aRelayThatIsWipedAgainBeforeItHasReportedGetsThePlanAtTheLinksRate`. Both fail without the fix.

**Cost.** A party that will not take the plan is sent it once more after each restart.

**Wrong guesses.** The second test then took 41.5 s of its 40, and 40.6 with more frequent probes. Letting changes pass the plan gained nothing, and was undone. The cause was that the unreported packets had lowered the datagrams to 256 bytes. They no longer count as too large.

## What an independent check then tried

An independent check read the change, and found no fault. It did not try it on real processes.
