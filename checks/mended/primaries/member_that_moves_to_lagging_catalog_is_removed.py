"""Input: Earth follows two catalogs, the second at two addresses of which one lags ("one may lag"). Earth has that catalog at serial 2, and the lagging
address has 1. The current address goes out of reach, and Earth raises `primary-behind` for the catalog. Meanwhile shop.earth. moves in the order
of RFC 9432: the second catalog lists it, and then the first drops it.
Fault: Earth reads serial 1 of the second catalog, which it knows to be outdated, as proof that the member has not moved there. It removes the zone
from every island with its history, and denies its names.
Right: The member stays, as it does when both addresses are out of reach.
Promises: X1 ("takes no ... older serial"), X3, B1; docs/guide/existing-dns.md, "Catalogs" ("While one of them cannot be read, the member stays").
Cause: SecondLook.look and reread take any SOA that differs from the held one for a change, and never compare serials.
With --control, the lagging address is out of reach too.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, FIRST, CURRENT, LAGGING = (
    "shop.earth.",
    "www.shop.earth.",
    "127.0.9.1",
    "127.0.9.2",
    "127.0.9.3",
)
for ip, catalog, number, members in (
    (FIRST, "first.cat.", 1, ["a", "b", "shop"]),
    (CURRENT, "second.cat.", 2, ["c"]),
    (LAGGING, "second.cat.", 1, ["c"]),
):
    files = {
        f"{name}.earth.": zone_file(f"{name}.earth.", "www A 192.0.2.1", name=f"{name}-{ip}.zone")
        for name in {*members, "shop"}
    }
    listed = 'version TXT "2"\n' + "".join(f"{name}.zones PTR {name}.earth.\n" for name in members)
    bind(ip, files | {catalog: zone_file(catalog, listed, number, f"catalog-{ip}.zone")})
federation(
    {"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "--replicate 'earth.,*.earth.'")},
    [("earth", "mars")],
)
do("earth", f"primary add first.cat. {FIRST} --catalog")
do("earth", f"primary add second.cat. {CURRENT},{LAGGING} --catalog")
assert wait(
    lambda: look("mars", NAME).values
    and look("mars", "www.c.earth.").values
    and look("mars", "ns.earth.").values,
    60,
), "the members are not served"

edit(CURRENT, "second.cat.", "add", "shop.zones", 0, "PTR", ZONE)  # its NOTIFY is lost
must("nft add table ip away; nft add chain ip away c '{ type filter hook input priority 0; }'")
for ip in [CURRENT] + [LAGGING] * CONTROL:
    must(f"nft add rule ip away c ip daddr {ip} reject")
notify("earth", "second.cat.", LAGGING) if not CONTROL else None
assert CONTROL or wait(lambda: "primary-behind" in alarms("earth"))
edit(FIRST, "first.cat.", "delete", "shop.zones")
notify("earth", "first.cat.", FIRST)
seen = watch("mars", NAME, "A", lambda seen: seen.kind == "NXDOMAIN", 40)
verdict(
    seen.values,
    f"{NAME} at Mars: {seen}; at Earth: {look('earth', NAME)}; Earth's alarms: {alarms('earth')}",
)
