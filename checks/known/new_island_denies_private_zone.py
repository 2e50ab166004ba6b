"""Input: Earth holds the suffix `.`, and has the zones corp.internal. and 10.in-addr.arpa. under it. Mars starts for the first time while
its link is down, so it does not have Earth's zone list. Its hosts ask for one name in each zone. The link then comes up.
Expected: "An island that has one by name, as a suffix or a zone at or below it, answers for it as usual" (docs/reference/dns.md).
So each name gets a ticket, as www.earth. does, and is then answered.
Got: NXDOMAIN from the built-in empty zones at serial 1, not marked stale, until the list comes: a round trip at least, or the whole
outage. The same questions then get their records.
Promises: A8, B1, B6.
Cause: LocalZones.inPlaceOf puts the built-in zone in place under a catch-all's claim also while that claim is UNLISTED.
With --control, the link fails only after Mars has had the list.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

tools("nft")
ASKED = {
    ("www.corp.internal.", "A"): ["192.0.2.2"],
    ("5.0.0.10.in-addr.arpa.", "PTR"): ["printer.earth."],
}
zones = {
    "earth.": "www A 192.0.2.1",
    "corp.internal.": "www A 192.0.2.2",
    "10.in-addr.arpa.": "5.0.0 PTR printer.earth.",
}
for name in ("earth", "mars"):
    address(name)
if not CONTROL:
    cut("mars")
federation(
    {"earth": (zones, "--suffix earth.,."), "mars": ({"mars.": ""}, "")}, [("earth", "mars")]
)
assert all(look("earth", *each).values == right for each, right in ASKED.items())
if CONTROL:
    assert settled("mars", "earth.", "SOA", 40).kind == "NOERROR"
    time.sleep(10)
    cut("mars")
assert look("mars", "www.earth.").kind == "pending"
time.sleep(10)
first = [watch("mars", *each, lambda seen: seen.kind == "NXDOMAIN", 2) for each in ASKED]
mend("mars")
answered = wait(
    lambda: all(look("mars", *each).values == right for each, right in ASKED.items()), 90
)
verdict(
    answered and all(each.kind != "NXDOMAIN" for each in first),
    f"names in Earth's private-named zones got at Mars: {first}; with the link up: {[look('mars', *each) for each in ASKED]}",
)
