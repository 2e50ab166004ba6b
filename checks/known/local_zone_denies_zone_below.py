"""Input: Earth has the zones corp.earth. and shop.corp.earth. Mars, an ordinary island that has not yet asked Earth
for anything, adds a local zone corp.earth. A host on Mars asks for www.shop.corp.earth., with the link up.
Fault: Mars answers NXDOMAIN from the local zone, for as long as it is asked. Once any host there happens to ask for
any other name of Earth's, the same question gets its address.
Right: the zone with the longest apex answers, so the name misses and is then answered.
Promises: A7, A8, E25 (a local zone is served in place of the one zone that it covers).
Cause: Claims.seekSitesBelowLocalZones follows the zone list of the island that holds a local zone's name only if the
directory is an excerpt. Elsewhere nothing fetches that list, and TableZones.enclosing finds the local zone.
With --control, a host on Mars has asked for www.earth. before.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

NAME = "www.shop.corp.earth."
federation(
    {
        "earth": (
            {
                "earth.": "www A 192.0.2.1",
                "corp.earth.": "www A 192.0.2.2",
                "shop.corp.earth.": "www A 192.0.2.3",
            },
            "",
        ),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "mars")],
)
if CONTROL:
    assert settled("mars", "www.earth.").values == ["192.0.2.1"]
do("mars", f"zone add {zone_file('corp.earth.', 'www A 10.0.0.2')} --local")
assert look("mars", "www.corp.earth.").values == ["10.0.0.2"]
time.sleep(20)  # hundreds of round trips
first = settled("mars", NAME)
print("20 s after the local zone was added:", first)
assert settled("mars", "www.earth.").values == ["192.0.2.1"]
time.sleep(2)
second = settled("mars", NAME)
print("after a lookup of www.earth.:", second)
verdict(
    first.values == ["192.0.2.3"],
    f"a name in Earth's zone below the local one got: {first}; after an unrelated lookup: {second}",
)
