"""Input: Earth holds the suffix corp., and has the zone shop.office.corp. The island Mars and the site ship each have a local zone
office.corp., and each rightly answers www.shop.office.corp. from Earth's zone. Earth gives corp. to Luna by the steps of
docs/guide/moving.md, while Luna is out of reach. Luna then comes back, and adds the export.
Expected: the moving zone's names miss everywhere and are not denied, and are answered once the move has ended.
Got: Mars and the ship answer NXDOMAIN from the local zone from when they hear of the deed.
Promises: M3, A8, A7, B1.
Cause: Moves.reassign drops the replica of the zone below, and Claims.claims leaves an awaited claim only at the suffix, which
lies above the local zone. TableZones.enclosing finds the local zone first.
With --control, neither has a local zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
ZONE, NAME, ASKING = "shop.office.corp.", "www.shop.office.corp.", ("mars", "ship")
federation(
    {
        "earth": ({"earth.": "", ZONE: "www A 192.0.2.3"}, "--suffix earth.,corp."),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
add_site("ship", "earth", "--suffix ship.fleet.")
for at in ASKING:
    assert settled(at, NAME, seconds=40).values == ["192.0.2.3"]
    if not CONTROL:
        do(at, f"zone add {zone_file('office.corp.', 'www A 10.0.0.2')} --local")
    assert look(at, NAME).values == ["192.0.2.3"]
denied = set()


def watch(stage, seconds, enough=lambda seen: False):
    def once():
        seen = {at: look(at, NAME) for at in ASKING}
        denied.update(f"{at} {stage}" for at in ASKING if seen[at].kind == "NXDOMAIN")
        return all(map(enough, seen.values()))

    ended = wait(once, seconds)
    print(stage, {at: look(at, NAME) for at in ASKING})
    return ended


cut("luna")
give("earth", {"luna": ["luna.", "corp."], "earth": ["earth."]})
assert wait(lambda: "zone-moved" in alarms("earth")), "the suffix did not move"
watch("while Luna is away", 10)
mend("luna")
assert wait(lambda: "zone-awaited" in alarms("luna"), 90), "the deed did not reach Luna"
open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
do("luna", "zone add moved.zone")
assert wait(lambda: "zone-moved" not in alarms("earth"), 60), "the move did not end"
answered = watch("after the move", 30, lambda seen: seen.values == ["192.0.2.3"])
verdict(
    answered and not denied,
    f"{NAME} was denied at: {sorted(denied)}; answered at both within 30 s of the move's end: {answered}",
)
