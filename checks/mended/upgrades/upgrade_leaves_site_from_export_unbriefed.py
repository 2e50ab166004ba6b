"""Input: At 0.5.0 a site of a small fleet is formed from `party export`, as docs/guide/fleet.md says for a lost reply. Both ends are then
upgraded. After that the site depot joins.
Fault: The site never hears of it, and refuses its names, with its link up and no alarm.
Right: The name misses, and is then answered.
Promises: E3, E8, E9, O5.
Cause: Gossip.receive owes a briefing only for a life that is new to headquarters, and 0.5.0 has already recorded this one.
The site holds no excerpt, so it sends no wish. A reminder after a silence would mend it.
Run from the root of a git checkout. Exits 1 while the fault is there. With --control the site is formed from its own file."""
import os

from releases_rig import release

if "EARLIER" not in os.environ:
    os.environ["EARLIER"] = release("185f5fcb") + "/bin/interisland"
import fleet_rig
from fleet_rig import *

fleet_rig.II = os.environ["EARLIER"]
federation({"hq": ({"hq.": ""}, "")})
add_site("shop", more="--suffix shop.fleet.", start=False)
if not CONTROL:
    open("shop/federation.toml", "w").write(do("hq", "party export"))
run("shop")
assert settled("shop", "hq.", "SOA").kind == "NOERROR"
time.sleep(3)
fleet_rig.II = II
for name in ("hq", "shop"):
    stop(name)
    NODES[name] = bg(f"{II} node {name}/{name}-1.toml", f"{name}.log")
    assert wait(lambda: get(name, "/v1/status")["cluster"]["format"] == 8, 90), sh(
        f"tail {name}.log"
    )
add_site("depot", more="--suffix depot.fleet.")
update("depot", "depot.fleet.", "www.depot.fleet. 300 IN A 192.0.2.2")
assert settled("hq", "www.depot.fleet.").values
right = wait(lambda: look("shop", "www.depot.fleet.").values, 45)
print("the shop was found silent:", "link-silent shop" in open("hq.log").read())
verdict(
    right,
    f"www.depot.fleet. at the shop gets: {look('shop', 'www.depot.fleet.')}; its alarms: {alarms('shop')}",
)
