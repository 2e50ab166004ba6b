"""Input: a headquarters at 0.5.0 dismisses a ship that is away. Headquarters is upgraded, and adds a name. The ship, which runs
the new version, comes back and is heard. With --control the ship is dismissed after the upgrade.
Fault: the ship is not told that its session has ended, and goes on denying the new name as fresh, with no alarm. Giving
`dismiss` again is refused.
Right: it subscribes again as soon as it is heard, as the changelog says of a dismissed site.
Promises: B14, F1, E16.
Cause: only EndedSessions.dismiss queues the notice, and 0.5 left no row for the dismissed subscriber."""
from mixed_fleet_rig import *

AT_OLD.add("hq")
AT_BETWEEN.add("ship")
federation({"hq": ({"hq.": "www A 192.0.2.1"}, "")})
add_site("ship", more="--suffix ship.fleet. --replicate hq.")
do("hq", "subscribe ship.fleet.")
assert wait(
    lambda: attempt("ship", "zone export hq.")[0]
    == 0
    == attempt("hq", "zone export ship.fleet.")[0]
)
assert wait(lambda: "0 behind" in do("hq", "site list"), 60)
stop("ship")
if CONTROL:
    upgrade("hq")
do("hq", "dismiss ship")
if not CONTROL:
    upgrade("hq")
update("hq", "hq.", "new.hq. 60 IN A 192.0.2.2")
AT_BETWEEN.clear()
run("ship")
update("ship", "ship.fleet.", "back.ship.fleet. 60 IN A 192.0.2.3")
assert wait(lambda: look("hq", "back.ship.fleet.").values, 60), "the ship was not heard"
came = wait(lambda: look("ship", "new.hq.").values, 90)
print(do("hq", "site list"), "" if came else attempt("hq", "dismiss ship")[2])
verdict(
    came,
    f"the ship says {look('ship', 'new.hq.')}; alarms: hq {alarms('hq')}, ship {alarms('ship')}",
)
