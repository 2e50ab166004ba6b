"""Input: Mars holds two zones of Earth's whole. One has a staleness bound below the light time (3 s and 4 s here; 10 and 20 minutes
at Mars), so it is always marked stale, with no alarm. The link is cut until Mars raises an alarm, and is mended. All that waited arrives.
Fault: `feed-behind` stays for good, and says to wait for a backlog, though there is none. `status` exits with 5.
Right: The alarm clears once the zones have caught up.
Promises: H4 (a stale zone raises no alarm); monitoring.md ("until the zones have caught up").
Cause: Absences.lags asks whether the last heartbeat is older than any zone's bound, and each is that old when it arrives.
With --control, the zone has the default bound.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

world = Lab(
    {
        "earth": island(
            "earth.", [write_zone(D, "earth."), write_zone(D, "weather.earth.")], nodes=1
        ),
        "mars": island("mars.", [write_zone(D, "mars.")], ["earth.", "weather.earth."], nodes=1),
    },
    [contact("earth", "mars", 4)],
)
if not CONTROL:
    world.order("earth", "zone", "set", "weather.earth.", "--stale-after", 3)
serial = world.add("earth", "weather.earth.", "a.weather.earth. 300 IN A 10.0.0.1")
assert wait(lambda: world.at("mars", "weather.earth.") == serial, 60)
assert not world.alarms("mars"), world.alarms("mars")
world.do("link", "down", "earth", "mars")
world.get("mars", "/v1/lookup?name=absent.earth.&confirm=true")
serial = world.add("earth", "weather.earth.", "b.weather.earth. 300 IN A 10.0.0.1")
assert wait(lambda: "link-silent" in world.alarms("mars"), 150), "no alarm in the cut"
world.do("link", "up", "earth", "mars")
assert wait(lambda: world.at("mars", "weather.earth.") == serial, 120)
print("caught up, with", world.alarms("mars"))
cleared = wait(lambda: not world.alarms("mars"), int(os.environ.get("WAIT_S", 75)))
status = world.get("mars", "/v1/status")[1]
verdict(
    cleared,
    f"alarms: {status['alarms']}; at {status['time']} the feed is {status['feeds']['origins']}",
)
