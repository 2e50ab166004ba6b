"""Input: A running site that holds `hq.` whole is removed by mistake. The operator undoes that as docs/guide/administration.md says, with
its entry in a file of its own, and then a plan. Headquarters then adds a name.
Fault: The site is heard, but goes on denying the name. `site list` says "0 behind", and no alarm tells of the feed (the site has only those about its own suffix).
Right: The site soon has the change.
Promises: B14; docs/guide/fleet.md, "`--behind` leaves out those that have every change".
Cause: The removal drops the subscriber, as `dismiss` does, but nothing tells the site of that when it returns.
Run from the root of a checkout. Exits 1 while the fault is there. --control leaves out the removal. PATIENCE sets the seconds to wait."""
from fleet_rig import *

federation({"hq": ({"hq.": "", "shop.hq.": "www A 192.0.2.1"}, "")})
add_site("ship", more="--suffix ship.fleet. --replicate hq.")
assert wait(lambda: look("ship", f"x{time.time_ns()}.hq.").kind == "NXDOMAIN")
assert settled("ship", "www.shop.hq.").values
time.sleep(8)
open("entry.toml", "w").write(do("hq", "party export ship"))
open("plan.toml", "w").write(do("hq", "party export"))
if not CONTROL:
    do("hq", "site remove ship")
do("hq", "party add entry.toml")
do("hq", "plan replace plan.toml")
update("hq", "hq.", "new.hq. 300 IN A 192.0.2.3")
update(
    "hq", "shop.hq.", "www.shop.hq. 300 IN A 192.0.2.2", delete=["www.shop.hq. 300 IN A 192.0.2.1"]
)
began = time.monotonic()
print("a miss at headquarters:", settled("hq", "ship.fleet.", "SOA"))
came = wait(lambda: look("ship", "new.hq.").values, int(os.environ.get("PATIENCE", 75)))
took = round(time.monotonic() - began)
time.sleep(10)
summary = do("hq", "site list").splitlines()[0]
print("the fetched name:", look("ship", "www.shop.hq."), "alarms:", alarms("hq"), alarms("ship"))
print("a miss at the site:", settled("ship", "ns.shop.hq."), look("ship", "www.shop.hq."))
verdict(
    came,
    f"after {took} s new.hq. at the site gets {look('ship', 'new.hq.')}; site list says: {summary}",
)
