# A relay turned to a dead gateway

Script: `checks/mended/relay_turns_to_dead_gateway.py`. Found by the independent check of the fixes for links.

**How it showed.** On a one-way hop with the second of three gateways dead, an update took 33 s about once in 75 s. At 0.5.0 none took over 3 s.

**Cause.** The fix of `one_way_link_feeds_dead_gateway` had a relay change its address every 25 s. No repair covers so long a loss.

**Fix.** A relay keeps its address, and sends a copy of others' packets and of the hop's repair to a second, which changes every 25 s (`BlindAim.doubles`). One dead gateway then loses none of them. The copy is paced, and counts against a cap.

**Tests.** `OneMachineTest.oneDeadGatewayDelaysNothingThatARelayPassesOn`, `UdpConvergenceLayerTest.aCopyGoesToAnotherAddressThanTheChosenOne`.

**Cost, and what was rejected.** Relayed data gets half the rate and half the cap of a one-way hop to several listed addresses. A hop to a station pays nothing. Undoing the earlier fix was rejected, since a dead first gateway then stops everything until it returns.

## What an independent check then tried

An independent check sent 500 kB through a relay to three live gateways, and then killed and restarted the first and the second in turn. Every update arrived without a stall, and all three gateways ended with the origin's 6,600 added records. The hop carried about twice the bytes, as the manual says.
