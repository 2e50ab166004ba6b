# A silent link behind an agent raised no alarm

Script: `silent_link_behind_agent_raises_no_alarm`. Found by an independent check.

**How it showed.** The status had the neighbour as silent, and the island as healthy.

**Cause.** The alarm asked for a contact between the two custodians themselves.

**Fix.** It asks for a hop each way, by the code that the sender uses (`Custodians`).

**Tests.** `ReachTest`.

**Cost, and what was rejected.** Two searches a second for each silent neighbour, in a federation with agents.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
