"""Input: Mars holds earth. whole, on a link of 64 kbit/s. earth. has the wildcard *.earth. A 192.0.2.99. Luna holds depot.earth.,
and Mars has fetched gate.depot.earth., 192.0.2.7. While Mars's link is down, earth. takes ordinary updates, depot.earth. is merged
into it by the steps of docs/guide/moving.md, and 16 unrelated small zones below earth. are removed. The link comes back.
Fault: Mars answers gate.depot.earth. with the wildcard's 192.0.2.99 from its old copy of earth., as fresh, until the backlog has
drained. No origin ever gave that address for that name.
Right: the name is answered 192.0.2.7, or misses.
Promises: B1, A8, M9; docs/design/feeds.md, "Where a cut ends" ("answers the names that it has, and denies none").
Cause: past 16 seams, Seaming.fold replaces the oldest by one at the apex. For that seam, UnknownCuts and the lookup doubt only a
verdict of ABSENT, so an answer that a wildcard makes up passes. The README knows this only for a local zone's wildcard.
With --control, only 15 other zones are removed.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *
import random

tools("nft")
NAME = "gate.depot.earth."
ZONES = [f"d{each}.earth." for each in range(15 if CONTROL else 16)]
federation(
    {
        "earth": ({"earth.": "* A 192.0.2.99"} | {zone: "" for zone in ZONES}, ""),
        "luna": ({"luna.": "", "depot.earth.": "gate A 192.0.2.7"}, "--suffix luna.,depot.earth."),
        "mars": ({"mars.": ""}, "--replicate earth."),
    },
    [("earth", "luna"), ("earth", "mars", 64000)],
)
assert wait(lambda: attempt("mars", "zone export earth.")[0] == 0), "Mars did not fill"
assert settled("mars", NAME, seconds=40).values == ["192.0.2.7"]
cut("mars")
update("earth", "earth.", "www.earth. 300 IN A 192.0.2.1")
assert wait(
    lambda: time.sleep(3) or re.search(r"mars +silent", do("earth", "site list")), 120
), "the link is not found silent"
give("earth", {"luna": ["luna."]})
assert wait(lambda: "zone-awaited" in alarms("earth")), "the suffix did not move"
chance = random.Random(1)
for batch in range(30):
    update(
        "earth",
        "earth.",
        *(
            f'h{batch}-{each}.earth. 300 IN TXT "{chance.randbytes(60).hex()}"'
            for each in range(100)
        ),
    )
merged = update("earth", "earth.", f"{NAME} 300 IN A 192.0.2.7")
for zone in ["depot.earth.", *ZONES]:
    assert "error" not in get("earth", f"/v1/admin/zones/remove?zone={zone}", b"")
assert look("earth", NAME).values == ["192.0.2.7"]
mend("mars")
began, wrong, last = time.monotonic(), [], None
while time.monotonic() - began < 180:
    seen = look("mars", NAME)
    if (seen.kind, seen.values) != last:
        last = seen.kind, seen.values
        print(f"{time.monotonic() - began:5.1f} s: {seen}")
    if seen.kind in ("NOERROR", "NXDOMAIN") and seen.values != ["192.0.2.7"]:
        wrong.append(time.monotonic())
    if seen.serials.get("earth.") == merged:
        break
    time.sleep(0.1)
assert wrong or seen.serials.get("earth.") == merged, "Mars did not catch up"
verdict(
    not wrong,
    f"Mars gave an address that the name never had {len(wrong)} times, for {wrong[-1] - wrong[0] if wrong else 0:.0f} s",
)
