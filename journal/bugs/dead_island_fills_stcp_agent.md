# A dead island filled an STCP agent

Script: `dead_island_fills_stcp_agent`. Found by an independent check.

**How it showed.** The backlog was handed over again and again, at 100 kB a second.

**Cause.** A silence closes the connection, and the next connection ended the silence, which renewed the allowance.

**Fix.** A connection to an agent ends only a silence that began while there was none. The agent got 1.5 MB in 90 s.

**Tests.** `OneMachineTest.aNewConnectionToAnAgentIsNoSignOfLifeOfTheIslandBehindIt`.

**Cost, and what was rejected.** If the agent itself had died unnoticed, all past 1,024 packets waits for one answer. The connection is still closed, since nothing else finds a dead STCP agent.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
