# A deaf leader waited out its pause

Script: `checks/mended/deaf_leader_waits_out_its_pause.py`. Found by the independent check of the fixes for links.

**How it showed.** A neighbour's outage moved the lead round. The leader then lost its cable, and nothing left the island in 240 s.

**Cause.** `OwnFault` compared the last datagram only with the start of the suspicion. On a busy link those are under 20 s apart, so the leader counted as hearing for good.

**Fix.** The leader is also deaf after a minute with nothing heard, if that covers the whole suspicion, and otherwise after five. The same rule tells whether it hears one neighbour.

**Tests.** `OneMachineTest.aLeaderThatGoesDeafOnABusyLinkWaitsOutNoPause`.

**Cost, and what was rejected.** The lead moves a little over a minute after the cut. Probes take up to 45 s to try three gateways, so a much shorter wait would call a sound leader deaf.

## What an independent check then tried

An independent check read the change and ran the script on real processes. The lead went round during the neighbour's outage, moved again after the cut, and the update arrived.
