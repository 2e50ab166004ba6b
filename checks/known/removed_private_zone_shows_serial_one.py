"""Input: Headquarters holds in-addr.arpa. A site adds the local zone 168.192.in-addr.arpa., as in docs/guide/fleet.md, at
serial 2027010100. A host reads its SOA. The zone is then removed, and the host reads the SOA again.
Fault: The second answer is authoritative, for the same apex, at serial 1. No alarm is raised, and no order overrode the rule.
Right: The island remembers the last serial that it showed at each apex, and shows no older one there.
Promises: A3, B12, E26; docs/design/promises.md, P2.
Cause: LocalZones builds the empty private zones once, at serial 1, outside the zone tables, so SerialGuard never sees them.
With --control, the zone is 168.193.in-addr.arpa., which is not private.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE = "168.193.in-addr.arpa." if CONTROL else "168.192.in-addr.arpa."
federation({"hq": ({"hq.": ""}, "--suffix hq.,in-addr.arpa.")})
add_site("shop", more="--suffix shop.fleet.")
do("shop", f"zone add {zone_file(ZONE, '5.1 PTR printer.shop.fleet.', 2027010100)} --local")
first = look("shop", ZONE, "SOA")
assert first.serials == {ZONE: 2027010100}, first
do("shop", f"zone remove {ZONE}")
second = settled("shop", ZONE, "SOA", 5)
verdict(
    second.serials.get(ZONE, 2027010100) >= 2027010100,
    f"the SOA of {ZONE}: first {first}, and then {second}",
)
