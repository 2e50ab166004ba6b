"""Input: depot.earth. moves to a new island, Luna, as docs/guide/moving.md says. Luna adds the export before it has been sent the deed, and updates it.
Mars subscribes, and is never cut off.
Fault: Mars gets Luna's serials, but its history from before the move is gone.
Right: "That copy has the records that the subscriber ended with, so its history goes on, for `history` and IXFR too" (docs/design/feeds.md).
Promises: F1. The fix more-moves-skip-serials (00c78e49) missed it.
Cause: The zone began at sequence 0, and was not renumbered when the papers came.
With --control, Luna adds the export after the deed has come.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE = "depot.earth."
fleet_rig.run = lambda *_: run("earth", "mars")
federation(
    {
        "earth": ({"earth.": "", ZONE: ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "mars")],
)
assert wait(lambda: "changes" in get("mars", f"/v1/admin/history?zone={ZONE}"), 90)
time.sleep(5)
cut("luna")
for each in "ab":
    update("earth", ZONE, f"{each}.{ZONE} 300 IN A 192.0.2.1")
assert wait(lambda: len(history("mars", ZONE)) == 2)
give("earth", {"luna": ["luna.", ZONE]})
assert wait(lambda: "zone-moved" in alarms("earth"))
open("luna/federation.toml", "w").write(do("earth", "party export"))
run("luna")
if CONTROL:
    mend("luna")
    assert wait(lambda: look("luna", "ns.earth.").values and "suffix-closed" not in alarms("luna"))
open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
do("luna", "zone add moved.zone")
for each in "cd":
    last = update("luna", ZONE, f"{each}.{ZONE} 300 IN A 192.0.2.1")
CONTROL or mend("luna")
assert wait(lambda: serial(IPS["mars"], ZONE) == last and history("mars", ZONE), 90)
seen = [each["serial"] for each in history("mars", ZONE)]
verdict(seen == [2, 3, 4, 5], f"Mars's history has the serials {seen}")
