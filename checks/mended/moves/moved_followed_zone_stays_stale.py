"""Input: A followed zone moves from Earth to Luna, and its primary takes one update meanwhile. Mars holds it whole. Nothing fails.
Fault: Mars has the newest serial at once, but marks its answers stale for 60 s more, while Luna's are fresh.
Right: Mars's answers are fresh once the zone has caught up.
Promises: journal/bugs/moved_followed_zone_skips_serials.md ("marked stale until the zone has caught up").
Cause: Check.beginUnconfirmed publishes confirmedAt 0. The true date seems to wait for the next periodic word. Caused by f5e0c4ac.
With --control, the primary takes no update.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, PRIMARY = "depot.earth.", "gate.depot.earth.", "127.0.9.1"
bind(PRIMARY, {ZONE: zone_file(ZONE, "gate A 192.0.2.7")})
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
do("earth", f"primary add {ZONE} {PRIMARY}")
assert wait(lambda: serial(IPS["mars"], ZONE) == 1)
give("earth", {"luna": ["luna.", ZONE]})
assert wait(lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"))
if not CONTROL:
    edit(PRIMARY, ZONE, "add", "crane", 300, "A", "192.0.2.1")
do("luna", f"primary add {ZONE} {PRIMARY}")
do("earth", f"primary remove {ZONE} --drop")
assert wait(lambda: serial(IPS["mars"], ZONE) == serial(PRIMARY, ZONE))
began = time.time()
fresh = wait(lambda: "stale" not in repr(look("mars", NAME)), 100)
verdict(
    fresh and time.time() - began < 10,
    f"after {time.time() - began:.0f} s: { {name: (look(name, NAME), alarms(name)) for name in ('luna', 'mars')} }",
)
