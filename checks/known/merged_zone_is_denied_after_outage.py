"""Input: Luna holds depot.earth., with the name gate.depot.earth. Mars holds earth. whole, on a link of 64 kbit/s, and has
fetched that name. While Mars's link is down, and known to be silent, earth. takes ordinary updates, and the operators merge depot.earth. into
earth. by the steps of docs/guide/moving.md: give the suffix to Earth, add its names to earth., and `zone remove` the
awaited zone. The name exists, or misses, at its holder throughout. Mars's link then comes back.
Fault: Mars drops its replica of depot.earth. at once, and answers NXDOMAIN for gate.depot.earth. from its old copy of
earth., with no stale mark, until the backlog of earth. has drained.
Right: the name is answered or misses, and is never denied.
Promises: M3, B1; docs/design/feeds.md, "Order on the link". Version 0.4 had this mended
(journal/bugs/zone_merged_across_islands_is_denied.md).
Cause: Remnants.leave runs only for a listing that the same origin's list drops. Mars never saw the mark of the awaited
zone, as it was listed and delisted during the outage, so Claims.claim lifts the claim as soon as Earth's list has the deed.
With --control, Mars's link goes down only after Mars has heard that the zone is awaited at Earth.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import random

tools("nft")
NAME = "gate.depot.earth."
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({"luna.": "", "depot.earth.": "gate A 192.0.2.7"}, "--suffix luna.,depot.earth."),
        "mars": ({"mars.": ""}, "--replicate earth."),
    },
    [("earth", "luna"), ("earth", "mars", 64000)],
)
assert wait(lambda: attempt("mars", "zone export earth.")[0] == 0), "Mars did not fill"
assert settled("mars", NAME, seconds=40).values == ["192.0.2.7"]
if not CONTROL:
    cut("mars")
    update("earth", "earth.", "www.earth. 300 IN A 192.0.2.1")
    # From then on Earth writes nothing for Mars, which later gets the changes to the zone list in one piece.
    assert wait(
        lambda: re.search(r"mars +silent", do("earth", "site list")), 80
    ), "the link is not found silent"
give("earth", {"luna": ["luna."]})
assert wait(lambda: "zone-awaited" in alarms("earth")), "the suffix did not move"
if CONTROL:
    assert wait(lambda: look("mars", NAME).kind == "pending")
    time.sleep(3)
    cut("mars")
chance = random.Random(1)
for batch in range(40):
    update(
        "earth",
        "earth.",
        *(
            f'h{batch}-{each}.earth. 300 IN TXT "{chance.randbytes(60).hex()}"'
            for each in range(100)
        ),
    )
assert look("earth", NAME).kind == "pending"
merged = update("earth", "earth.", f"{NAME} 300 IN A 192.0.2.7")
print(do("earth", "zone remove depot.earth.").strip())
assert look("earth", NAME).values == ["192.0.2.7"]
mend("mars")
began, denied, last = time.monotonic(), [], None
while time.monotonic() - began < 130:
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
