# Another site's outage stalled a site behind a NAT

Script: `checks/mended/other_sites_outage_stalls_site_behind_nat.py`. Found by the independent check of the fixes for links.

**How it showed.** A depot stopped hearing the shore, and the shore passed its lead on. The new leader had no address for a ship, whose update waited up to 77 s, or 276 s with the ship at 0.5.0.

**Cause.** The fix of `leader_without_link_stops_island` could not tell a leader that cannot send from a neighbour that cannot hear.

**Fix.** When a suspicion begins, the leader probes up to three sound neighbours with learnt addresses. If one answers, and the leader hears the silent neighbour too, the lead stays (`OwnFault`).

**Tests.** `OneMachineTest.anotherSitesOutageLeavesTheLeadWhereASiteBehindANatIsKnown`. `anIdleSiteBehindANatKeepsNoLeaderThatCannotSend` guards the earlier fix.

**Cost, and what was rejected.** A leader that loses only the outgoing direction of one link keeps the lead while such a site answers it, as at 0.5.0. Counting any neighbour's answer would have spread that cost to islands that lose nothing by a new leader. Trusting a site that is merely not silent would have let an idle one keep a mute leader in place. A site that takes over 20 s to answer does not hold the lead.

## What an independent check then tried

An independent check ran the script, which passed. It then kept the depot deaf for a minute, during which the lead stayed, and next dropped all that the leader sent on its links. The lead then moved, and the ship got its update.
