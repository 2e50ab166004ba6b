# A new leader lost a site behind a NAT

Script: `new_leader_loses_site_behind_nat`. Found by an independent check.

**How it showed.** After the shore's leader died, an update took ten minutes.

**Cause.** The ship's hails all went to the gateway that it had last heard, and only that one had its address.

**Fix.** A hail that follows an unanswered one goes to every listed address. The update took 82 s.

**Tests.** `OneMachineTest.hailsGoToEveryGatewayOnceOneIsUnanswered`.

**Cost, and what was rejected.** None on a sound idle link. Trying the addresses in turn would have made the end of a cut up to 30 s later. The mend is at the site, so one at 0.5 still waits.

## What an independent check then tried

An independent check ran the script, which passed. When the lead moved while the old leader lived on, a busy site was found again in about 10 s and an idle one in 35 to 77 s. A site at 0.5.0 took 94 to 276 s.
