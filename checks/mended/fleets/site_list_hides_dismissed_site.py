"""Input: A site that holds `hq.` whole is off, and headquarters changes that zone. `site list --behind` lists it. The operator gives `dismiss`.
Fault: `site list` now says "0 behind", and `--behind` leaves the site out, though it still lacks the change.
Right: The site is listed until it has the change.
Promises: docs/guide/fleet.md, "`--behind` leaves out those that have every change".
Cause: SiteStatus.of counts the feeds' subscribers, and `dismiss` drops those. The unacknowledged end of the session is not counted.
Run from the root of a checkout. Exits 1 while the fault is there. --control leaves out the dismissal."""
from fleet_rig import *

federation({"hq": ({"hq.": ""}, "")})
add_site("ship", more="--suffix ship.fleet. --replicate hq.")
assert wait(lambda: re.search("confirmed:.*ship", do("hq", "trace hq. 1")), 60)
time.sleep(8)
stop("ship")
update("hq", "hq.", "new.hq. 300 IN A 192.0.2.3")
assert wait(lambda: "ship" in do("hq", "site list --behind"))
if not CONTROL:
    do("hq", "dismiss ship")
assert wait(lambda: "link-silent" in alarms("hq"), 60)
listing = do("hq", "site list --behind")
verdict("ship" in listing, "the site lacks a change; site list says: " + listing.splitlines()[0])
