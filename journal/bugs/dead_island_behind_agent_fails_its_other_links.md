# A dead island kept another from their agent

Script: `dead_island_behind_agent_fails_its_other_links`. Found by the independent check of the connectors.

**How it showed.** While Mars was dead, Luna's messages waited for a direct pass, though the agent worked.

**Cause.** As for [a cut behind an agent](cut_behind_agent_is_never_routed_round.md).

**Fix.** The same. The bug came back once the first link was blamed wherever that leaves a quicker detour: Earth, Luna's next pass, the agent, Mars counted as one. The plan cannot tell that case from a cut first link, so the guess stays, but it bars only ways whose next custodian is silent (`Detour.find`).

**Tests.** `SeveralAgentsTest.aDeadIslandKeepsNoOtherFromTheirAgent`, which fails without the fix.

**Cost.** If the link to the agent is really cut, each neighbour behind it must fall silent before its packets take a detour.

**Still open.** By reading, a third island that sends to Mars through Earth is told of the guess, and may avoid that link for Luna too.
