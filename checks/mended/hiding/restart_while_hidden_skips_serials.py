"""Input: Mars subscribes to depot.earth., and its link is down and found silent. The zone gets three more updates. Earth's operator gives `hide`,
the gateway restarts, and the operator gives `publish`. The zone did not change while it was hidden. The link comes back.
Fault: Mars goes from serial 2 to 5 by a fresh copy, and its history is empty.
Right: Mars has every serial, as it does without the restart, or with one after `publish`.
Promises: B14, F2; docs/design/feeds.md, "when a zone is hidden and published again before a subscriber hears of it".
Cause: Not confirmed. The restarted gateway may no longer know that the link is silent, and so queue a heartbeat without the zone. 8d6753bf does the same.
With --control, nothing restarts.
Run from the root of a checkout. Exits 1 while the fault is there."""

from known_rig import *

ZONE = "depot.earth."
federation(
    {"earth": ({"earth.": "", ZONE: ""}, ""), "mars": ({"mars.": ""}, f"--replicate {ZONE}")},
    [("earth", "mars")],
)
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0)
time.sleep(6)
cut("mars")
update("earth", ZONE, f"first.{ZONE} 300 IN A 192.0.2.99")
assert wait(lambda: "link-silent" in alarms("earth"), 60)
for n in range(3):
    update("earth", ZONE, f"h{n}.{ZONE} 300 IN A 192.0.2.99")
do("earth", f"hide {ZONE}")
if not CONTROL:
    stop("earth")
    run("earth")
do("earth", f"publish {ZONE}")
mend("mars")
assert wait(lambda: serial(IPS["mars"], ZONE) == 5, 40)


def taken():
    return [each["serial"] for each in get("mars", f"/v1/admin/history?zone={ZONE}")["changes"]]


verdict(
    wait(lambda: taken() == [2, 3, 4, 5], 8), f"Mars is at serial 5, and its history has {taken()}"
)
