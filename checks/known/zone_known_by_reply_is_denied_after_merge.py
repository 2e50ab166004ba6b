"""KW23. Input: Mars holds earth. whole, over a link whose daily cap is nearly used, so changes and zone lists wait while requests and replies pass.
Earth adds farm.earth., and a host on Mars gets www.farm.earth. with confirm=true. Earth then merges that zone into earth.: it adds the names there,
and removes the zone. The name exists throughout. Another host on Mars misses a name of the farm.
Fault: The reply says that the zone is gone, so Mars drops it at once. Its copy of earth. is from before the farm, and denies the name that Mars has just answered.
Right: The name is answered, or misses until earth. has caught up, as it does if a list had told of the zone.
Promises: A8, B1; docs/design/feeds.md, "Order on the link".
Cause: ReplyReader.remove drops a replica that no list has named, and leaves no remnant.
With --control, the zone is added before the cap is reached, so that a list tells of it.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *
import fleet_rig

ZONE, NAME = "farm.earth.", "www.farm.earth."
fleet_rig.link = lambda *ends: link(*ends) + "max_bytes_per_day=400000\n"
federation(
    {"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "--replicate earth.")},
    [("earth", "mars")],
)
assert wait(
    lambda: any(z["zone"] == "earth." and z["serial"] for z in get("mars", "/v1/status")["zones"]),
    60,
), "Mars has no copy"


def add():
    return do("earth", f"zone add {zone_file(ZONE, 'www A 192.0.2.1')}")


if CONTROL:
    add()
    assert wait(lambda: look("mars", NAME).values), "no list came"
update(
    "earth", "earth.", *(f"bulk{n}.earth. 300 IN TXT {os.urandom(120).hex()}" for n in range(4000))
)
assert wait(lambda: "link-capped" in alarms("earth"), 60), "the cap was not reached"
if not CONTROL:
    add()
assert wait(
    lambda: get("mars", f"/v1/lookup?name={NAME}&confirm=true")["status"] == "ok", 40
), "the name was not fetched"
before = look("mars", NAME)
assert before.values == ["192.0.2.1"], before

update("earth", "earth.", f"{NAME} 300 IN A 192.0.2.1")
do("earth", f"zone remove {ZONE}")
assert look("earth", NAME).values == before.values
look("mars", f"barn.{ZONE}")
after = watch("mars", NAME, "A", lambda seen: seen.kind == "NXDOMAIN", 20)
verdict(after.kind != "NXDOMAIN", f"{NAME} at Mars: before the merge {before}; after it {after}")
