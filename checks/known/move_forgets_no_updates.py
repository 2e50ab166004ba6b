"""Input: Earth's zone depot.earth. is kept in files, by `zone set --no-updates`. It moves to Luna by the steps of
docs/guide/moving.md, which say nothing of that setting. Nobody gives `--updates`. A client then sends Luna an update, and the
operator loads the next version of the zone's file, which has no base.
Expected: the update is refused, and the file is loaded, as before the move.
Got: the update is acknowledged and served, and the file is then refused.
Promises: O23 ("until `--updates`"); "The zone goes on" in docs/guide/moving.md.
Cause: Giving.papers puts only a promise and a ceiling in Papers.Apex, the export does not have the setting either, and
ZoneRoutes.add takes the default.
With --control, the zone does not move, and both go to Earth.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE = "depot.earth."
UPDATE = f"update --zone {ZONE} --add 'stray.{ZONE} 300 IN A 192.0.2.66'"
federation(
    {"earth": ({"earth.": "", ZONE: "gate A 192.0.2.7"}, ""), "luna": ({"luna.": ""}, "")},
    [("earth", "luna")],
)
do("earth", f"zone set {ZONE} --no-updates")
assert (
    attempt("earth", UPDATE)[0] and look("earth", f"stray.{ZONE}").kind == "NXDOMAIN"
), "Earth takes updates"
at = "earth" if CONTROL else "luna"
if not CONTROL:
    give("earth", {"luna": ["luna.", ZONE]})
    assert wait(
        lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
    ), "the suffix did not move"
    open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
    do("luna", "zone add moved.zone")
assert look(at, f"gate.{ZONE}").values == ["192.0.2.7"]
updated = attempt(at, UPDATE)
seen = look(at, f"stray.{ZONE}")
loaded = attempt(at, f"zone load {zone_file(ZONE, 'gate A 192.0.2.8', 10)}")
print("update:", updated, "\nload:", loaded)
verdict(
    updated[0] and seen.kind == "NXDOMAIN" and not loaded[0],
    f"at {at} the update exits {updated[0]}, its name gets {seen}, and the load of the next file exits {loaded[0]}",
)
