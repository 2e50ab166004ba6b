"""Input: Earth holds the suffix corp. It once had the zone office.corp., and removed it. Luna later adds a local zone of that name.
Earth then gives corp. to Luna by the steps of docs/guide/moving.md. Only the zone corp. moves.
Expected: a local zone stays when a suffix moves, so Luna goes on serving it and taking its updates.
Got: Luna stops serving its local zone when the deed comes, and refuses its updates, though no zone of that name has moved.
Promises: E21, B15, B1.
Cause: Giving.papers names each apex in OwnSerials.removed, with no promise, only to pass on a ceiling. Taking.await then
outdates whatever own zone the taker has at that apex. move_stops_local_zone_of_same_name reaches that by a giver's local zone.
With --control, Earth never had office.corp.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE, NAME = "office.corp.", "printer.office.corp."
federation(
    {
        "earth": ({"earth.": "", "corp.": "www A 192.0.2.1"}, "--suffix earth.,corp."),
        "luna": ({"luna.": ""}, ""),
    },
    [("earth", "luna")],
)
if not CONTROL:
    do("earth", f"zone add {zone_file(ZONE, 'old A 192.0.2.2')}")
    do("earth", f"zone remove {ZONE}")
do("luna", f"zone add {zone_file(ZONE, serial=100)} --local")
update("luna", ZONE, f"{NAME} 300 IN A 10.0.0.5")
assert look("luna", NAME).values == ["10.0.0.5"]
give("earth", {"luna": ["luna.", "corp."], "earth": ["earth."]})
assert wait(
    lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
), "the suffix did not move"
open("moved.zone", "w").write(do("earth", "zone export corp."))
do("luna", "zone add moved.zone")
assert wait(
    lambda: look("luna", "www.corp.").values and "zone-moved" not in alarms("earth")
), "the move did not end"
seen = settled("luna", NAME)
code, out, err = attempt("luna", f"update --zone {ZONE} --add 'till.{ZONE} 300 IN A 10.0.0.6'")
print(get("luna", "/v1/status")["alarms"], out, err)
verdict(
    seen.values == ["10.0.0.5"] and code == 0,
    f"after the move, a saved name of Luna's local zone gets: {seen}; an update exits {code}",
)
