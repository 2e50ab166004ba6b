"""Input: Earth follows shop.earth., which has a wildcard, from BIND. A version with a mistyped serial adds 1,001 hosts with addresses of their own.
Fault: Under `primary-behind`, Earth gives the wildcard's address for those hosts.
Right: They miss, as they do if there are 1,000. existing-dns.md: "New names and types miss."
Promises: B1, X1.
Cause: past 1,000 names the caveats are folded to the apex, and UnknownCuts.restsOnLack heeds only a caveat below the wildcard's parent.
With --control the version adds 1,000. Run from the root of a checkout, with BIND. Exits 1 while the fault is there."""
from known_rig import *

PRIMARY, ZONE, WILD = "127.0.9.1", "shop.earth.", "192.0.2.99"
zone_file(ZONE, f"* A {WILD}", 2031010106, "shop.db")
server = bind(PRIMARY, {ZONE: "shop.db"})
federation({"earth": ({"earth.": ""}, "")})
do("earth", f"primary add {ZONE} {PRIMARY}")
assert wait(lambda: look("earth", "h1." + ZONE).values == [WILD])
server.kill()
server.wait()
zone_file(
    ZONE,
    f"* A {WILD}\n" + "".join(f"h{n} A 192.0.2.1\n" for n in range(1000 if CONTROL else 1001)),
    2031010007,
    "shop.db",
)
bind(PRIMARY, {ZONE: "shop.db"})
notify("earth", ZONE, PRIMARY)
assert wait(lambda: "primary-behind" in alarms("earth")), "the gateway did not notice"
right = wait(lambda: WILD not in look("earth", "h1." + ZONE).values, 15)
verdict(right, f"h1.{ZONE} is 192.0.2.1 at the primary, and {look('earth', 'h1.' + ZONE)} at Earth")
