"""A site whose disk goes back past a briefing never learns of another site again.

Input: ship's lone folder is copied. Headquarters adds the site boat, and a host on ship looks up one of boat's names. Ship goes back to the copy, with `vouch`.
Boat adds a name, and a host on ship asks for it.
Fault: the name stays pending for the two minutes waited. Ship raises `unknown-party` and `stream-gap`, and nobody raises `rolled-back`.
Right: ship is briefed again, and answers.
Promises: B6, B14.
Cause, by reading: as in rollback_past_a_plan_stops_the_directory.py. A packet from an unknown party begins no life either (StreamState.receive returns before the listener).
--control takes the copy after the lookup. Run from a checkout's root with /usr/bin/python3."""

from fleet_rig import *

federation({"hq": ({"hq.": ""}, "")})
add_site("ship", more="--suffix ship.fleet. --replicate hq.")
assert settled("ship", "ns.hq.").values
data = "ship/data/ship-1"


def restart(commands):
    time.sleep(4)
    stop("ship")
    must(commands)
    run("ship")


if not CONTROL:
    restart(f"cp -a {data} old")
add_site("boat", more="--suffix boat.fleet.")
update("boat", "boat.fleet.", "www.boat.fleet. 300 IN A 192.0.2.2")
assert wait(lambda: look("ship", "www.boat.fleet.").values), look("ship", "www.boat.fleet.")
if CONTROL:
    restart(f"cp -a {data} old")
restart(f"rm -r {data}; mv old {data}; {II} vouch ship/ship-1.toml")
update("boat", "boat.fleet.", "new.boat.fleet. 300 IN A 192.0.2.3")
came = wait(
    lambda: look("ship", "new.boat.fleet.").values or time.sleep(1),
    int(os.environ.get("PATIENCE", 120)),
)
verdict(
    came,
    f"ship says {look('ship', 'new.boat.fleet.')}; alarms { {name: alarms(name) for name in IPS} }",
)
