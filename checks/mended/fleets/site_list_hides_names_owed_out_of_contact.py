"""Input: A site has fetched www.hq. Its link fades half a minute before its contact ends, and the next is tomorrow.
Headquarters changes that name at once, and is restarted after the contact.
Fault: `site list` says "0 behind", and `--behind` leaves the site out, though it has the old address.
Right: It is listed. "`--behind` leaves out those that have every change, to whole zones and to fetched names" (docs/guide/fleet.md).
Promises: that sentence. 4057eee7 missed it.
Cause: SiteStatus.otherLags counts an unacknowledged change only while the site is `silent`. A restart forgets that,
and nothing is sent that could show it again until the next contact.
With --control there is no restart.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

federation({"hq": ({"hq.": "www A 192.0.2.1"}, "")})
add_site("ship")
assert settled("ship", "www.hq.").values
time.sleep(5)
began = time.time()


def date(ahead_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + ahead_s))


contacts = link("hq", "ship").replace("2120-01-01T00:00:00Z", date(40)) + link(
    "hq", "ship"
).replace("2020-01-01T00:00:00Z", date(86400))
open("plan.toml", "w").write(contacts)
do("hq", "plan replace plan.toml")
time.sleep(8)
cut("ship")
update("hq", "hq.", "www.hq. 300 IN A 192.0.2.2", delete=["www.hq. 300 IN A 192.0.2.1"])
assert time.time() < began + 35, "the machine is too slow"
time.sleep(began + 43 - time.time())
if not CONTROL:
    stop("hq")
    run("hq")
listed = wait(lambda: time.sleep(4) or "ship" in do("hq", "site list --behind"), 40)
assert look("ship", "www.hq.").values == ["192.0.2.1"], "the change has crossed"
verdict(listed, "the site has the old address; site list says:\n" + do("hq", "site list"))
