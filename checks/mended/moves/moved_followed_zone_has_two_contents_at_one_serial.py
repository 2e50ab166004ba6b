"""Input: Earth follows depot.earth. at serial 5, and Luna and Mars hold it whole. The zone is moved to Luna, which follows it from a primary of
its own. That primary's file has another address for one host, and still has serial 5.
Fault: Luna takes it, with no alarm. Its hosts get one address at serial 5 before the move, and another at serial 5 after it.
Mars notices, and withholds the zone under `older-serial`, so its names miss there.
Right: Luna refuses the copy under `primary-behind`, as Earth does if it is given that primary, and as `zone add` refuses another file.
Promises: A4 (a copy that "has other records at the same serial is withheld"), A1, B11, M4.
Cause: FollowedZones.objection relies on OwnSerials.differs, which knows only the ending of an own zone. It compares the first copy neither with
the version that the deed names, nor with the replica that this island last showed.
With --control, the zone does not move: Earth drops it, and is given the other primary.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, OLD, NEW = "depot.earth.", "gate.depot.earth.", "127.0.9.1", "127.0.9.2"
bind(OLD, {ZONE: zone_file(ZONE, "gate A 192.0.2.7", 5, "old.zone")})
bind(NEW, {ZONE: zone_file(ZONE, "gate A 192.0.2.66", 5, "new.zone")})
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({"luna.": ""}, f"--replicate {ZONE}"),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
do("earth", f"primary add {ZONE} {OLD}")
assert wait(lambda: all(look(name, NAME).values for name in IPS))
time.sleep(3)
taker = "earth" if CONTROL else "luna"
before = look(taker, NAME)
if CONTROL:
    do("earth", f"primary remove {ZONE} --drop")
else:
    give("earth", {"luna": ["luna.", ZONE]})
    assert wait(lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"))
print(*attempt(taker, f"primary add {ZONE} {NEW}")[1:])
time.sleep(10)
after = look(taker, NAME)
verdict(
    after.serials.get(ZONE) != 5 or after.values == before.values,
    f"{taker} gave {before}, and now gives {after}; Mars gives {look('mars', NAME)}; alarms: { {name: alarms(name) for name in IPS} }",
)
