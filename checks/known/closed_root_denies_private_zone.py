"""Input: Luna holds the suffix `.`, and has the zone corp.internal., from which Mars answers. Luna is gone for good, so Earth removes it and
takes the suffix, which arrives closed (docs/guide/moving.md). Earth adds the zone's export, and serves it. A host on Mars
asks for its name, with the link up. Earth opens the suffix later.
Expected: "hosts at other islands wait for its names" (docs/guide/hiding.md), so the name gets a ticket, and then its address.
Got: NXDOMAIN from the built-in empty zone at serial 1, for as long as the suffix is closed.
Promises: A8, M3, M13, B1.
Cause: Publisher.closes lists one mark at `.` for all that is closed, and LocalZones.inPlaceOf puts the built-in zone in place under a
catch-all even if that is such a mark.
With --control, the zone is corp.example., which is not private.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE = "corp.example." if CONTROL else "corp.internal."
NAME = "www." + ZONE
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({"luna.": "", ZONE: "www A 192.0.2.2"}, "--suffix luna.,."),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
assert wait(
    lambda: look("mars", NAME).values == ["192.0.2.2"]
), "Mars does not answer from Luna's zone"
open("kept.zone", "w").write(do("luna", f"zone export {ZONE}"))
stop("luna")
do("earth", "party remove luna")
give("earth", {"earth": ["earth.", "."]})
assert wait(lambda: "suffix-closed" in alarms("earth")), "the suffix did not arrive closed"
do("earth", "zone add kept.zone")
assert look("earth", NAME).values == ["192.0.2.2"]
update("earth", ZONE, f"new.{ZONE} 300 IN A 192.0.2.3")
assert settled("mars", "ns.earth.", seconds=40).values, "the link does not work"
time.sleep(15)  # Earth's list has long since come
closed = watch("mars", NAME, "A", lambda seen: seen.kind == "NXDOMAIN", 5)
do("earth", "publish --suffix .")
answered = wait(lambda: look("mars", NAME).values == ["192.0.2.2"])
verdict(
    answered and closed.kind != "NXDOMAIN",
    f"{NAME} at Mars, while the suffix is closed: {closed}; once it is open: {look('mars', NAME)}",
)
