# A one-way link fed a dead gateway

Script: `one_way_link_feeds_dead_gateway`. Found by an independent check.

**How it showed.** With the first listed gateway dead, nothing reached the other two.

**Cause.** Only an overdue report moved the address, and such a link awaits none.

**Fix.** `BlindAim`: the source's timeout moves the address, at most once in a round trip, since several batches expire together and would turn it full circle. A relay never learns of a loss, so it moves every 25 s. No timeout covers pulses and acknowledgements, so pulses and copies go to an address drawn at random. The update took 31 s.

**Tests.** `OneMachineTest.aBacklogOnAOneWayLinkLeavesADeadGateway`, `aRelayOnAOneWayLinkKeepsToNoGateway`, `aLoneMessageOnAOneWayLinkPassesADeadGatewayWithNoRoundTrip`.

**Cost, and what was rejected.** While one gateway of three is dead, a third of the pulses and of a relay's packets are lost. Sending to all would have tripled the link's load. The relay's rule was later replaced: see [relay_turns_to_dead_gateway](relay_turns_to_dead_gateway.md).

## What an independent check then tried

An independent check ran the script, which passed. It then put a relay on the last hop, and killed the gateway that is listed second. About once in 75 s an update took 33 s, where 0.5.0 never took over 3 s (`relay_turns_to_dead_gateway`).
