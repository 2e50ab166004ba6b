# A dead agent was never routed round

Script: `dead_agent_is_never_routed_round`. Found by the independent check of the connectors.

**How it showed.** Two agents, or a contact and an agent, led to one neighbour. The quicker way died, and the other was given nothing.

**Cause.** A route chose only the next custodian, and the hop to that always took the plan's quickest way.

**Fix.** A hop has several ways (`Ways`). A silence bars the present one, and each next is tried for a round trip. Those probes are answered by every open way, or both ends could change ways in step and never meet. The plan's way is probed meanwhile, and taken again when that is answered.

**Tests.** `SeveralAgentsTest.aFailedWayIsLeftForAnotherAgentUntilItIsBack`, at 50 ms and 22 minutes. It fails without the fix.

**Cost.** What was in flight goes again. A failed way gets a probe every one to ten minutes.

**Still open.** A neighbour at 0.5 does not change its own way.

## What an independent check then tried

An independent check ran the script, and the second agent carried the update and the answer within 6 s. With the neighbour at 0.5.0, neither arrived during a cut of 40 s, in line with what is left open. Both came within 2 s of its end.
