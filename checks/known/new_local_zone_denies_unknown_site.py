"""KW12. Input: A fleet has the sites ship.fleet. and shop.fleet. The ship has had nothing to do with the shop. While the ship's link is down,
it adds a local zone fleet., and a host there asks for www.shop.fleet.
Fault: The host gets NXDOMAIN from the local zone, not marked stale, for as long as the link is down. Before the zone was added the same
name got a ticket, and once the link is back it gets its address.
Right: A site that does not yet know which suffixes lie below a local zone lets such a name miss, or refuses or delays the order.
Promises: E9 ("never gets a false NXDOMAIN"), A8, B1.
Cause: Claims.seekSitesBelowLocalZones asks for the suffixes below the zone, but the zone denies names before the reply has come.
With --control, a host on the ship has asked for one of the shop's names before the link went down.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

NAME = "www.shop.fleet."
federation({"hq": ({"hq.": ""}, "")})
add_site("ship", more="--suffix ship.fleet.", start=False)
add_site("shop", more="--suffix shop.fleet.", start=False)
run("ship", "shop")
update("shop", "shop.fleet.", f"{NAME} 300 IN A 192.0.2.1")
assert settled("ship", "hq.", "SOA", 40).kind == "NOERROR"
if CONTROL:
    assert settled("ship", "shop.fleet.", "SOA", 40).kind == "NOERROR"
cut("ship")
code, out, err = attempt("ship", f"zone add {zone_file('fleet.', 'printer A 10.0.0.9')} --local")
print(out + err)
assert code in (0, 1)
during = watch("ship", NAME, "A", lambda seen: False, 10)
mend("ship")
wait(lambda: look("ship", NAME).values, 40)
verdict(
    during.kind != "NXDOMAIN",
    f"{NAME} at the ship, 10 s into the outage: {during}; with the link back: {look('ship', NAME)}",
)
