# A dead island kept another from their agent

Script: `dead_island_behind_agent_fails_its_other_links`. Found by the independent check of the connectors.

**How it showed.** While Mars was dead, Luna's messages waited for a direct pass, though the agent worked.

**Cause.** As for [a cut behind an agent](cut_behind_agent_is_never_routed_round.md).

**Fix.** The same.

**Tests.** `SeveralAgentsTest.aDeadIslandKeepsNoOtherFromTheirAgent`, which fails without the fix.

**Cost.** None further.
