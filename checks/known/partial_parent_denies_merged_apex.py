"""Input: Earth has the zones earth. and depot.earth., and the name depot.earth. itself has an address. Mars, on a link of
64 kbit/s, holds that name and 3,000 names of earth. one by one. While its link is down those 3,000 change, and Earth merges
depot.earth. into earth.: it adds the records there, and then removes the zone. Mars's link then comes back.
Fault: Mars answers NXDOMAIN for depot.earth., which has never ceased to exist, until all the changes have crossed.
Right: the name is answered or misses, and is never denied.
Promises: A8, B1; docs/design/feeds.md, "Order on the link".
Cause: Remnants.awaited leaves no remnant under a partial replica, since that "asks for the names, and so is never behind".
But an apex is also held in the zone above, for its DS set, and that old verdict is shown once the list has dropped the zone.
With --control, the name that is asked for is gate.depot.earth., which is no apex.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import random

tools("nft")
NAME = "gate.depot.earth." if CONTROL else "depot.earth."
names = [f"h{each}.earth." for each in range(3000)]
federation(
    {
        "earth": (
            {
                "earth.": "\n".join(f"{name} A 192.0.2.1" for name in names),
                "depot.earth.": f"{NAME} A 192.0.2.7",
            },
            "",
        ),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "mars", 64000)],
)
assert settled("mars", NAME).values == ["192.0.2.7"]
open("names", "w").write("\n".join(names) + "\n")
assert wait(lambda: attempt("mars", "preload names")[0] == 0, 60), attempt("mars", "preload names")
time.sleep(2)
cut("mars")
chance = random.Random(1)
for start in range(0, len(names), 100):
    update(
        "earth",
        "earth.",
        *(
            f'{name} 300 IN TXT "{chance.randbytes(30).hex()}"'
            for name in names[start : start + 100]
        ),
    )
merged = update("earth", "earth.", f"{NAME} 300 IN A 192.0.2.7")
do("earth", "zone remove depot.earth.")
assert look("earth", NAME).values == ["192.0.2.7"]
mend("mars")
began, denied, last = time.monotonic(), [], None
while time.monotonic() - began < 100:
    seen = look("mars", NAME)
    if repr(seen) != last:
        last = repr(seen)
        print(f"{time.monotonic() - began:5.1f} s: {seen}")
    if seen.kind == "NXDOMAIN":
        denied.append(time.monotonic())
    if seen.serials.get("earth.") == merged:
        break
    time.sleep(0.1)
assert denied or seen.values == ["192.0.2.7"], "Mars did not catch up"
verdict(
    not denied,
    f"Mars denied a name that never ceased to exist {len(denied)} times, for {denied[-1] - denied[0] if denied else 0:.0f} s",
)
