"""Input: Luna holds depot.earth. whole, and is then given its suffix. Its operator gives the zone up, or with --add adds the export.
Fault: The order is refused, as Luna still has its replica.
Right: The order is taken, and `zone-awaited` clears.
Promise: docs/guide/moving.md.
Cause: A subscriber keeps its replica while it awaits the zone, and both orders took that for a zone in the way.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE = "depot.earth."
federation(
    {"earth": ({"earth.": "", ZONE: ""}, ""), "luna": ({"luna.": ""}, f"--replicate {ZONE}")},
    [("earth", "luna")],
)
assert wait(lambda: attempt("luna", f"zone export {ZONE}")[0] == 0), "Luna has no copy"
give("earth", {"luna": ["luna.", ZONE]})
assert wait(lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"))
open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
code, *said = attempt(
    "luna", "zone add moved.zone" if "--add" in sys.argv else f"zone remove {ZONE}"
)
verdict(code == 0 and wait(lambda: not alarms("luna"), 10), f"{said}; Luna has {alarms('luna')}")
