"""Input: Earth's zone depot.luna. is merged into Luna's luna. as docs/guide/moving.md says: the suffix is given to Luna, which adds the names and removes
the awaited zone. Later Luna is rebuilt from a current export, and resumed.
Fault: Luna awaits the zone again, and its own merged names get tickets.
Right: They resolve.
Promises: B15, A6. The fix of rebuilt_island_awaits_zone_that_it_merged (70279996) missed it.
Cause: Taking.wasMerged needs papers.ceiling of the zone above, which exists only if that zone came in the same move.
With --control, Luna is not rebuilt.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE, NAME = "depot.luna.", "www.depot.luna."
federation(
    {
        "earth": ({"earth.": "", ZONE: "www A 192.0.2.7"}, f"--suffix earth.,{ZONE}"),
        "luna": ({"luna.": ""}, ""),
    },
    [("earth", "luna")],
)
give("earth", {"earth": ["earth."]})
assert wait(lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"))
update("luna", "luna.", f"{NAME} 300 IN A 192.0.2.7")
do("luna", f"zone remove {ZONE}")
print(attempt("earth", f"zone remove {ZONE} --force"))
assert settled("luna", NAME).values
if not CONTROL:
    files = {"luna.": do("luna", "zone export luna.")}
    open("luna/federation.toml", "w").write(do("earth", "party export"))
    rebuild("luna", files)
    time.sleep(10)
    print(do("luna", "resume --all"), attempt("earth", "adopt luna --accept-loss"))
    time.sleep(15)
seen = settled("luna", NAME, seconds=8)
verdict(seen.values, f"Luna's own {NAME} gets: {seen}; its alarms: {alarms('luna')}")
