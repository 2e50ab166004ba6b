"""Input: Mars subscribes to depot.earth. In one planned blackout the zone gets three updates, moves once to Luna, and gets three more.
Luna gives `hide` and `publish`, with no change between them, and saves three more. Nothing restarts.
Fault: Mars takes a fresh copy at serial 7, with no alarm. It never applies serials 5 to 7, and its history loses 2 to 4.
Right: Mars has every serial, as it does after the move alone or the `hide` alone.
Promises: B14, F2; docs/design/feeds.md, "Its subscribers skip no serial". The README admits this only for a zone that moves twice.
Cause: Partings.beforeListing turns the followers' first copy into a tail, and Replicas.letGo drops the copy. A follower that
has never had the zone from Luna cannot take Luna's tail (Heartbeats.lacksTail). It is the root of the known case of two moves.
With --control, Luna gives neither order.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE = "depot.earth."
federation(
    {
        "earth": ({"earth.": "", ZONE: ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0), "Mars did not fill"
time.sleep(6)
plan = get("earth", "/v1/admin/federation")


def blackout(seconds):
    """Each island's plan has Mars's contacts begin in so many seconds."""
    start = {"start_ms": int((time.time() + seconds) * 1000)}
    contacts = [
        each | start if "mars" in (each["from"], each["to"]) else each for each in plan["contacts"]
    ]
    for name in NODES:
        reply = get(
            name, "/v1/admin/plan?local=true", json.dumps(plan | {"contacts": contacts}).encode()
        )
        assert "error" not in reply, reply
    time.sleep(2)


def updates(name, label):
    return [update(name, ZONE, f"{label}{n}.{ZONE} 300 IN A 192.0.2.1") for n in range(3)][-1]


def hide_and_publish(name):
    do(name, f"hide {ZONE}")
    do(name, f"publish {ZONE}")


blackout(1200)
updates("earth", "a")
give("earth", {"luna": ["luna.", ZONE]})
assert wait(
    lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
), "the suffix did not move"
open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
do("luna", "zone add moved.zone")
updates("luna", "b")
if not CONTROL:
    hide_and_publish("luna")
last = updates("luna", "c")
assert serial(IPS["mars"], ZONE) == 1, "Mars was not cut off"
blackout(-60)
assert wait(
    lambda: time.sleep(1) or f" {last} 3600 " in attempt("mars", f"zone export {ZONE}")[1], 90
), "Mars did not catch up"
steps = [
    each["serial"] for each in get("mars", f"/v1/admin/history?zone={ZONE}&limit=100")["changes"]
]
verdict(
    steps == list(range(2, last + 1)),
    f"Mars went from serial 1 to {last}; its history has {steps}, and its alarms are {alarms('mars')}",
)
