"""Input: Earth gives depot.earth. to Luna, with its zone lab.depot.earth. The move ends. Luna later merges lab.depot.earth. into
depot.earth. Its disk is lost, and it is rebuilt from current exports and a current federation file, and resumed. Its link then fails.
Fault: Luna reads the old papers again, and awaits the zone that it had removed. Its own merged names get tickets, though its zone has them.
Right: They resolve, since the file of the zone above is from after the move.
Promises: B15, A6. The fix of rebuilt-island-compares-no-papers missed it: 0.5.0 (--old) fails too.
Cause: Taking.await asks Tenures.beganAfterMove only about zones that are here, and awaits every other that the papers name.
With --control, the zones are not merged.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE, LAB, NAME = "depot.earth.", "lab.depot.earth.", "www.lab.depot.earth."
federation(
    {"earth": ({"earth.": "", ZONE: "", LAB: "www A 192.0.2.7"}, ""), "luna": ({"luna.": ""}, "")},
    [("earth", "luna")],
)
move("earth", "luna", ZONE, ZONE, LAB)
if not CONTROL:
    do("luna", f"zone remove {LAB}")
    update("luna", ZONE, f"{NAME} 300 IN A 192.0.2.7")
assert look("luna", NAME).values == ["192.0.2.7"]
files = {zone: do("luna", f"zone export {zone}") for zone in ["luna.", ZONE] + [LAB] * CONTROL}
open("luna/federation.toml", "w").write(do("earth", "party export"))
rebuild("luna", files)
time.sleep(10)
print(do("luna", "resume --all"))
print(attempt("earth", "adopt luna --accept-loss"))
time.sleep(15)
cut("luna")
seen = settled("luna", NAME, seconds=10)
print(get("luna", "/v1/status")["alarms"])
assert look("luna", "ns." + ZONE).values
verdict(
    seen.values == ["192.0.2.7"], f"Luna's own {NAME} gets: {seen}; its alarms: {alarms('luna')}"
)
