"""Input: Mars subscribes to depot.earth. In one planned blackout Earth saves three updates, gives `hide` and `publish`, saves three more,
gives `hide` and `publish` again, and saves three more. The zone never changes while it is hidden. Nothing restarts.
Fault: Mars goes from serial 1 to 7 by a fresh copy, with no alarm. It never applies serials 2 to 7.
Right: Mars has every serial, as it does after one such round.
Promises: B14, F2; docs/design/feeds.md, "when a zone is hidden and published again before a subscriber hears of it".
Cause: Hiding.announce calls Partings.hiddenOrPublished before Publisher.finishEntry has extended the tail. At the second `hide` the zone is
past the old tail's end, by published updates, which is taken for a change while hidden. The tail is dropped, and the new one begins after Mars's serial.
With --control, the second round is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE = "depot.earth."
federation(
    {"earth": ({"earth.": "", ZONE: ""}, ""), "mars": ({"mars.": ""}, f"--replicate {ZONE}")},
    [("earth", "mars")],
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
hide_and_publish("earth")
updates("earth", "b")
if not CONTROL:
    hide_and_publish("earth")
last = updates("earth", "c")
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
