"""Input: headquarters holds fleet., and subscribes to every site. A shop whose zone has had updates is removed, and a new site
is added with the same suffix. With --control the first shop had no updates, and the new one makes one.
Fault: the new site's zone begins at serial 1, though the headquarters that made it had shown serial 6. Headquarters and every
site that had asked for the shop withhold it under `older-serial`. The new site reports itself healthy, and neither command warns.
Right: the site starts above its suffix's serial, as the changelog says, and its names resolve.
Promises: A4, E1, B1.
Cause: `site remove` drops the replica without noting its serial among OwnSerials.removed, so Giving.papers has no ceiling."""
from mixed_fleet_rig import *

federation({"hq": ({"hq.": "", "fleet.": ""}, "--suffix hq. --suffix fleet.")})
add_site("old", more="--suffix shop.fleet.")
do("hq", "subscribe '*.fleet.'")
serial = 1
for i in range(0 if CONTROL else 5):
    serial = update("old", "shop.fleet.", f"h{i}.shop.fleet. 60 IN A 192.0.2.1")
assert wait(lambda: look("hq", "shop.fleet.", "SOA").serials.get("shop.fleet.") == serial)
stop("old")
print(do("hq", "site remove old"))
add_site("new", more="--suffix shop.fleet.")
update("new", "shop.fleet.", "till.shop.fleet. 60 IN A 192.0.2.2")
came = wait(lambda: look("hq", "till.shop.fleet.").values, 30)
verdict(
    came,
    f"hq says {look('hq', 'till.shop.fleet.')}; alarms: hq {alarms('hq')}, the new site {alarms('new')}",
)
