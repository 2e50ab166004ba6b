# A new leader lost a site behind a NAT

Script: `new_leader_loses_site_behind_nat`. Found by an independent check.

**How it showed.** After the shore's leader died, an update took ten minutes.

**Cause.** The ship's hails all went to the gateway that it had last heard, and only that one had its address.

**Fix.** A hail that follows an unanswered one goes to every listed address. The update took 82 s.

**Tests.** `OneMachineTest.hailsGoToEveryGatewayOnceOneIsUnanswered`.

**Cost, and what was rejected.** None on a sound idle link. Trying the addresses in turn would have made the end of a cut up to 30 s later. The mend is at the site, so one at 0.5 still waits.
