"""Input: Earth gives depot.earth. to Luna, with its zone lab.depot.earth., which is delegated with glue. Luna deletes the NS record, which it does not need,
and leaves the glue. Nothing is merged, and no name is added. Luna is rebuilt from current exports, but the file of lab.depot.earth. is forgotten.
Fault: Luna takes the zone for merged. It denies www.lab.depot.earth., and no alarm names the missing zone.
Right: The zone is awaited, under zone-awaited, and its names miss, as at 0.5.0 (--old).
Promises: A8, B1. The fix of rebuilt_island_awaits_zone_that_it_merged (70279996) caused it.
Cause: Giving.isOverlapped uses Papers.hasNamesAt, which sees no records below a delegation, so Taking.wasMerged takes them to have come after the move.
With --control, the glue is deleted too.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE, LAB, NAME = "depot.earth.", "lab.depot.earth.", "www.lab.depot.earth."
federation(
    {
        "earth": (
            {"earth.": "", ZONE: "lab NS ns.lab\nns.lab A 192.0.2.1", LAB: "www A 192.0.2.7"},
            "",
        ),
        "luna": ({"luna.": ""}, ""),
    },
    [("earth", "luna")],
)
move("earth", "luna", ZONE, ZONE, LAB)
update(
    "luna", ZONE, delete=[f"{LAB} 300 IN NS ns.{LAB}"] + [f"ns.{LAB} 300 IN A 192.0.2.1"] * CONTROL
)
assert look("luna", NAME).values == ["192.0.2.7"]
files = {zone: do("luna", f"zone export {zone}") for zone in ["luna.", ZONE]}
open("luna/federation.toml", "w").write(do("earth", "party export"))
rebuild("luna", files)
time.sleep(10)
print(do("luna", "resume --all"))
print(attempt("earth", "adopt luna --accept-loss"))
time.sleep(15)
seen = {name: settled(name, NAME, seconds=4) for name in NODES}
verdict(
    all(each.kind != "NXDOMAIN" for each in seen.values()),
    f"{NAME} gets: {seen}; Luna's alarms: {alarms('luna')}",
)
