# A cut behind an agent was never routed round

Script: `cut_behind_agent_is_never_routed_round`. Found by the independent check of the connectors.

**How it showed.** The agent's link to Mars failed, and the way by the same agent and Luna was never taken.

**Cause.** Silence was blamed on our own link to the agent, which barred every way through it.

**Fix.** It is blamed on the last link of each way to that neighbour or on the first if that leaves a quicker detour (`Detour.blamed`). A first attempt always blamed the last. The script's update then arrived, but Mars's request did not, since for Mars the cut link is the first.

**Tests.** `SeveralAgentsTest.aCutBehindAnAgentIsRoutedRoundThroughTheSameAgent`, which fails without the fix.

**Cost.** If the agent itself is dead, each neighbour behind it must be found silent in its turn.

## What an independent check then tried

An independent check ran the script. The update and the answer arrived within 12 s. The rule that blames the first link brings back the fault of a dead island behind an agent.
