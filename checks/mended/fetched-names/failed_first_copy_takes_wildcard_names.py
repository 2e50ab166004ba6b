"""Input: earth. answers for www.shop.apps.earth., and Mars holds earth. whole. The operator gives
`primary add shop.apps.earth.` with an address at which no server listens yet. A catalog with such a member does the same.
Fault: The name, which worked, misses on every island until the copy comes or the order is withdrawn.
Right: The zone above goes on answering, as in 0.5.0. A wildcard above is no such answer, so under it the name misses.
Promises: docs/guide/existing-dns.md ("If the zone above has those names itself ... it goes on answering for them").
Cause: Arrivals.isServedAbove is asked only before the zone is reserved.
--wildcard and --dname choose how earth. answers. With no option, the name is added to earth. after the failure.
With --control, earth. has the name itself from the start.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, LATER = "shop.apps.earth.", "www.shop.apps.earth.", not sys.argv[1:]
text = (
    "www.shop.apps A 192.0.2.9"
    if CONTROL
    else ""
    if LATER
    else "apps DNAME new.earth.\nwww.shop.new A 192.0.2.9"
    if "--dname" in sys.argv
    else "*.apps A 192.0.2.9"
)
federation(
    {"earth": ({"earth.": text}, ""), "mars": ({"mars.": ""}, "--replicate earth.")},
    [("earth", "mars")],
)
assert wait(lambda: look("mars", "ns.earth." if LATER else NAME).values)
before = {name: look(name, NAME) for name in IPS}
print(attempt("earth", f"primary add {ZONE} 127.0.9.1")[1].strip())
if LATER:
    update("earth", "earth.", f"{NAME} 300 A 192.0.2.9")
time.sleep(3)
after = {name: settled(name, NAME, seconds=8) for name in IPS}
verdict(
    all(
        seen.kind == "pending"
        if "--wildcard" in sys.argv and not CONTROL
        else "192.0.2.9" in seen.values
        for seen in after.values()
    ),
    f"before the order: {before}; after it: {after}",
)
