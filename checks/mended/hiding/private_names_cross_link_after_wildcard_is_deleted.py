"""Input: Earth's in-addr.arpa. has *.168.192 and one ordinary PTR in that range. The wildcard is deleted. Mars holds the zone name by name. Its link then fails.
Fault: Every other name under 168.192.in-addr.arpa. still gets a ticket at Mars, and is to cross the link, as long as that one PTR stays.
Right: NXDOMAIN on the spot (docs/reference/dns.md, "only that name and those above and below it are then asked for").
Promises: D7. The fix of arpa_zones_private_names_are_denied (70279996) caused it.
Cause: Publisher.deeds keeps a listed name while PrivateNames.exists, which is also true of an empty non-terminal. Folded parents are kept likewise.
With --control, the wildcard was never there.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE = "in-addr.arpa."
WILD = f"*.168.192.{ZONE} 300 IN PTR any.earth."
federation(
    {
        "earth": (
            {"earth.": "", ZONE: "1.1.168.192 PTR www.earth.\n" + WILD * (not CONTROL)},
            f"--suffix earth.,{ZONE}",
        ),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "mars")],
)
assert settled("mars", "1.1.168.192." + ZONE, "PTR", 40).values
update("earth", ZONE, f"1.0.0.11.{ZONE} 300 IN PTR www.earth.", delete=[WILD] * (not CONTROL))
do("earth", "zone add " + zone_file("new.earth."))
assert wait(lambda: look("mars", "ns.new.earth.").values), "no later list came"
cut("mars")
seen = look("mars", "7.7.168.192." + ZONE, "PTR")
verdict(seen.kind == "NXDOMAIN", f"the PTR of 192.168.7.7 gets: {seen}")
