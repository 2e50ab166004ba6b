"""Input: luna -- earth -- 64 kbit/s -- tharsis -- rover, which has Tharsis in ask_hubs. Tharsis holds earth. and depot.earth. whole.
  depot.earth. moves to Luna while Tharsis is behind with it. Earth's link to Tharsis then falls, before the rest has come.
  A host at the rover asks for a name of earth., which has not moved.
Fault: The name stays pending for the whole outage, though Tharsis holds it. The hub has sent the rover round to Earth.
Right: The hub answers it.
Cause (by reading): FeedWays.isSettled takes a draining replica for a fork, since Forks.apexes has both.
With --control nothing moves.
Run from the root of a checkout. Exits 1 while the fault is there."""
from hubs_rig import *

ZONE = "depot.earth."
islands(
    {
        "earth": ({"earth.": "www A 192.0.2.1\nhelp A 192.0.2.3", ZONE: ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "tharsis": ({"tharsis.": ""}, f"--replicate earth.,{ZONE}"),
        "rover": ({"rover.": ""}, ""),
    },
    [("earth", "tharsis", 0.2, 64000), ("tharsis", "rover", 0.05), ("earth", "luna", 0.05)],
    {"rover": 'ask_hubs = ["tharsis"]'},
)
assert wait(
    lambda: all(replicas("tharsis")[each]["whole"] for each in ("earth.", ZONE))
), "the hub has no copies"
assert has("rover", "www.earth.", "192.0.2.1") and wait(
    lambda: source("rover", "earth") == "tharsis"
)
for batch in range(100):
    last = update(
        "earth",
        ZONE,
        *(f'h{batch}-{each}.{ZONE} 300 IN TXT "{os.urandom(60).hex()}"' for each in range(100)),
    )
if not CONTROL:
    give("earth", {"luna": ["luna.", ZONE]})
    assert wait(
        lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
    ), "the suffix did not move"
    open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
    do("luna", "zone add moved.zone")
    assert wait(lambda: "zone-moved" not in alarms("earth")), "the move did not end"
time.sleep(20)
print("before the outage:", status("rover")["misses"]["sources"], replicas("tharsis").get(ZONE))
link_down("earth", "tharsis")
time.sleep(1)
assert not any(
    each["serial"] == last
    for each in get("tharsis", f"/v1/admin/history?zone={ZONE}&limit=200").get("changes", [])
), "Tharsis is not behind"
right = has("rover", "help.earth.", "192.0.2.3", 30)
verdict(
    right,
    f"help.earth. is {look('tharsis', 'help.earth.')} at Tharsis, and {look('rover', 'help.earth.')} at the rover, "
    f"whose sources are {status('rover')['misses']['sources']}",
)
