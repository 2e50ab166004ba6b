# A dead island broke the connection to a shared agent

Script: `dead_island_breaks_shared_stcp_connection`. Found by the independent check of the connectors.

**How it showed.** While Mars was dead, Luna's misses took 8 s.

**Cause.** Each silence closed the STCP connection, and the pause before dialling grew.

**Fix.** The connection is kept if another neighbour behind that agent has answered within ten minutes, and is not silent.

**Tests.** `SeveralAgentsTest.norIsItsSilenceBlamedOnTheConnectionUnlessAllAreSilent`, which fails without the fix.

**Cost.** A dead connection is closed only when the last busy neighbour is found silent.

## What an independent check then tried

An independent check ran the script. Luna's misses took at most 0.4 s, and the agent was not dialled again.
