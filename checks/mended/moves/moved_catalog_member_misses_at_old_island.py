"""Input: One BIND primary has one catalog of all its zones. Earth follows it. The member depot.earth. is moved to Luna, which follows the same
catalog. Later the zone changes, and is moved back. Nothing fails.
Fault: Earth keeps its old copy, though Luna has the same version, and Earth's hosts get tickets that are never answered. The manual's step,
`primary remove --drop`, is refused, and so is the alarm's `zone remove`. The refusal says to change the catalog, which would remove the zone at Luna too.
After the move back the zone resolves on no island, since Earth's old copy is in the way and Luna's cannot be dropped either.
Right: The old island gives its copy up, and treats the member as any other that is under none of its suffixes.
Promises: M5 ("drops its copy by itself once the new one has the same version"), M3, T8, B17; docs/guide/moving.md, "Other kinds of zone".
Cause: A source outlasts the deed, and keeps its moved zone. Upstream.requireUncatalogued refuses the order, and Enrolment sees no change in the member.
With --control, the zone is followed by itself, and not through the catalog.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, CATALOG, PRIMARY = "depot.earth.", "gate.depot.earth.", "zones.cat.", "127.0.9.1"
files = {zone: zone_file(zone, "gate A 192.0.2.7") for zone in (ZONE, "a.earth.", "b.luna.")}
bind(
    PRIMARY,
    files
    | {
        CATALOG: zone_file(
            CATALOG,
            'version TXT "2"\n' + "".join(f"{zone[0]}.zones PTR {zone}\n" for zone in files),
        )
    },
)
federation({"earth": ({"earth.": ""}, ""), "luna": ({"luna.": ""}, "")}, [("earth", "luna")])
FOLLOW = (
    f"primary add {ZONE} {PRIMARY}" if CONTROL else f"primary add {CATALOG} {PRIMARY} --catalog"
)


def move(old, new, lunas):
    give("earth", {"luna": lunas})
    # An island that follows the catalog already takes the zone at once, and the alarms may not be seen.
    assert wait(
        lambda: ("zone-moved" in alarms(old) and "zone-awaited" in alarms(new))
        or ZONE in do(new, "primary list")
    )
    do(new, FOLLOW)
    time.sleep(5)
    for words in (f"primary remove {ZONE} --drop", f"zone remove {ZONE} --force"):
        code, out, err = attempt(old, words)
        print(f"{old}: {words}: {(out + err).strip()}")
        if code == 0:
            break
    return {name: settled(name, NAME, seconds=30) for name in IPS}


do("earth", FOLLOW)
assert wait(lambda: all(look(name, NAME).values for name in IPS))
there = move("earth", "luna", ["luna.", ZONE])
edit(PRIMARY, ZONE, "add", "crane", 300, "A", "192.0.2.8")
notify("luna", ZONE, PRIMARY)
assert wait(lambda: serial(IPS["luna"], ZONE) == 2)
back = move("luna", "earth", ["luna."])
verdict(
    all(seen.values for seen in [*there.values(), *back.values()]),
    f"after the move: {there}; after the move back: {back}",
)
