"""Input: Earth's zone depot.earth. has a staleness bound of 8 s, and Mars holds it whole. It moves to Luna by the steps of
docs/guide/moving.md, which say nothing of bounds. Luna's link then fails for 20 s.
Fault: Mars gives answers that are 20 s old with no stale mark and their full TTL, as the bound has silently become two days.
Right: A zone that moves keeps its bound, so the answers are marked stale.
Promises: B19, S1; "The zone goes on" in docs/guide/moving.md. No page says that a move resets the bound.
Cause: Neither Papers.Apex nor the export has the bound, and ZoneRoutes.add takes the default.
With --control, the zone does not move, and Earth's link fails.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
ZONE, NAME = "depot.earth.", "gate.depot.earth."
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
do("earth", f"zone add {zone_file(ZONE, 'gate A 192.0.2.7')} --stale-after 8")
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0), "Mars did not fill"
if not CONTROL:
    give("earth", {"luna": ["luna.", ZONE]})
    assert wait(
        lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
    ), "the suffix did not move"
    open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
    do("luna", "zone add moved.zone")
assert wait(
    lambda: attempt("mars", f"zone export {ZONE}")[0] == 0 and look("mars", NAME).values
), "Mars did not fill"
time.sleep(3)
cut("earth" if CONTROL else "luna")
time.sleep(20)
reply = get("mars", f"/v1/lookup?name={NAME}")
verdict(
    reply["stale"],
    f"with a bound of 8 s, an answer of age {reply['age_s']} s has stale={reply['stale']}",
)
