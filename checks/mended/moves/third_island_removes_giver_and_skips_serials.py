"""Input: Mars holds depot.luna. whole. While its link is down, Luna acknowledges ten updates. Luna is then closed down: the zone moves to Ceres by
docs/guide/moving.md, until neither island has an alarm, and Earth, the authority, gives `party remove luna`. Mars's link comes back. Nothing else fails.
Fault: The removal is taken with no word of a loss, and Mars goes from serial 1 to the newest by a full copy. No island has the ten transactions any more.
Right: Mars applies every serial. The removal may be refused until it has, but must work afterwards.
Promises: B14, F1, F2. README, "A subscriber can skip serials if an island in a move ... is removed by a third island".
Cause: Only the giver keeps the tail (Partings), and only the taker refuses its removal (Giving.requireDispensable).
With --control, Luna is removed after Mars has caught up.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
ZONE = "depot.luna."
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({ZONE: "gate A 192.0.2.7"}, "--suffix luna."),
        "ceres": ({"ceres.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [
        ("earth", "luna"),
        ("earth", "ceres"),
        ("earth", "mars"),
        ("luna", "ceres"),
        ("luna", "mars"),
        ("ceres", "mars"),
    ],
)
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0, 60), "Mars did not fill"
time.sleep(6)
cut("mars")
for each in range(10):
    update("luna", ZONE, f"h{each}.{ZONE} 300 IN A 192.0.2.{each}")
give("earth", {"ceres": ["ceres.", ZONE]})
assert wait(
    lambda: "zone-moved" in alarms("luna") and "zone-awaited" in alarms("ceres")
), "the suffix did not move"
open("moved.zone", "w").write(do("luna", f"zone export {ZONE}"))
do("ceres", "zone add moved.zone")
assert wait(lambda: "zone-moved" not in alarms("luna"), 90), "the move did not end"
last = update("ceres", ZONE, f"last.{ZONE} 300 IN A 192.0.2.99")

removed = not CONTROL and attempt("earth", "party remove luna")[0] == 0
if removed:
    time.sleep(3)
    stop("luna")
mend("mars")
caught_up = wait(lambda: f"last.{ZONE}" in attempt("mars", f"zone export {ZONE}")[1], 120)
steps = [
    each["serial"]
    for each in get("mars", f"/v1/admin/history?zone={ZONE}&limit=100").get("changes", [])
]
if not removed:
    assert wait(
        lambda: attempt("earth", "party remove luna")[0] == 0, 90
    ), "the removal is still refused"
verdict(
    caught_up and steps == list(range(2, last + 1)),
    f"Luna was {'' if removed else 'not '}removed first. Of serials 2 to {last} Mars applied {steps}; its alarms: {alarms('mars')}",
)
