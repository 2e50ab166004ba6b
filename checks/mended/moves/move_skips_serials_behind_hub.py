"""Input: a hub holds depot.earth. for Ceres, which lies behind it. While the hub's link to Earth is down, Mars subscribes too, and
gets the zone whole from the hub, at serial 1. Earth acknowledges ten updates, and moves the zone to Luna by the steps of
docs/guide/moving.md. The hub's link comes back. Nobody gives `refill`, `adopt` or `dismiss`, and nothing restarts.
Fault: the hub and Ceres apply all ten. Mars, at the very same serial, goes from 1 to 11 by a full copy, with no alarm.
The same happens with no outage to an island behind a hub whose first report is still on its way, which takes a light time.
Right: Mars applies each of them. Earth keeps them for the hub anyway.
Promises: B14, F1, F2; docs/design/feeds.md, "Its subscribers skip no serial". The README's cases of skips do not have this one.
Cause: Feed.holders names only the islands that a hub has reported. Partings.asked answers any other island's AskTails with an
empty end, though the tail is there, and the papers do not name it as a follower. For a lost hub, StandIns counts every island
that the plan puts behind the hub (K13); a move does not.
With --control, Mars subscribes before the outage, so that Earth hears of it.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
ZONE = "depot.earth."
federation(
    {
        "earth": ({"earth.": "", ZONE: "gate A 192.0.2.7"}, ""),
        "luna": ({"luna.": ""}, ""),
        "hub": ({"hub.": ""}, ""),
        "ceres": ({"ceres.": ""}, f"--replicate {ZONE}"),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "luna"), ("earth", "hub"), ("hub", "ceres"), ("hub", "mars")],
)


def history(name):
    return get(name, f"/v1/admin/history?zone={ZONE}&limit=100")


assert wait(lambda: "changes" in history("ceres"), 90), "Ceres did not fill"
time.sleep(10)
if not CONTROL:
    cut("hub", "earth")
do("mars", f"subscribe {ZONE}")
assert wait(lambda: "changes" in history("mars"), 60), "Mars did not fill"
assert serial(IPS["mars"], ZONE) == 1
time.sleep(15)
if CONTROL:
    cut("hub", "earth")
for each in range(10):
    last = update("earth", ZONE, f"h{each}.{ZONE} 300 IN A 192.0.2.{each}")
give("earth", {"luna": ["luna.", ZONE]})
assert wait(
    lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
), "the suffix did not move"
open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
do("luna", "zone add moved.zone")
last = update("luna", ZONE, f"new.{ZONE} 300 IN A 192.0.2.1")
mend("hub")
for name in ("hub", "ceres", "mars"):
    assert wait(
        lambda: serial(IPS[name], ZONE) == last and "changes" in history(name), 120
    ), f"{name} did not catch up"
    steps = [each["serial"] for each in history(name)["changes"]]
    print(f"history at {name}:", steps, "alarms:", alarms(name))
verdict(
    steps == list(range(2, last + 1)),
    f"Mars went from serial 1 to {last}, and has {len(steps)} of the {last - 1} transactions",
)
