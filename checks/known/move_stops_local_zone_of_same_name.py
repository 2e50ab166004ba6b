"""Input: Earth and Luna each have their own local zone 168.192.in-addr.arpa., as in docs/guide/fleet.md. Earth holds the
suffix in-addr.arpa., and gives it to Luna by the steps of docs/guide/moving.md. Mars only looks names up.
Fault: Luna stops serving its own local zone when the deed comes, and refuses its updates, though no zone of that name
has moved: Earth's stays at Earth. Luna's hosts get tickets that are never answered. Luna also lists a mark under the local
zone's name, so at Mars private reverse names get such tickets too, in place of NXDOMAIN on the spot.
Right: a local zone stays when a suffix moves, and no other island is affected by it.
Promises: E21, B15, D7.
Cause: Giving.papers names the apex of each of the giver's local zones, with no promise, only to pass on a ceiling.
Taking.await then outdates whatever own zone the taker has at that apex, and Publisher.closes lists a mark for it.
With --control, Earth has no local zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE, NAME = "168.192.in-addr.arpa.", "5.1.168.192.in-addr.arpa."
federation(
    {
        "earth": (
            {"earth.": "", "8.in-addr.arpa.": "8.8.8 PTR dns.earth."},
            "--suffix earth.,in-addr.arpa.",
        ),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
for name in ("luna",) if CONTROL else ("earth", "luna"):
    do(name, f"zone add {zone_file(ZONE, f'5.1 PTR printer.{name}.')} --local")
assert look("luna", NAME, "PTR").values == ["printer.luna."]
assert settled("mars", NAME, "PTR").kind == "NXDOMAIN"
give("earth", {"luna": ["luna.", "in-addr.arpa."], "earth": ["earth."]})
assert wait(
    lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
), "the suffix did not move"
open("moved.zone", "w").write(do("earth", "zone export 8.in-addr.arpa."))
do("luna", "zone add moved.zone")
assert settled("mars", "8.8.8.8.in-addr.arpa.", "PTR").values == [
    "dns.earth."
], "the move did not end"
home, away = settled("luna", NAME, "PTR"), settled("mars", NAME, "PTR")
print("Earth:", look("earth", NAME, "PTR"), alarms("earth"))
print("Luna:", home, get("luna", "/v1/status")["alarms"])
print(
    "an update at Luna:",
    attempt("luna", f"update --zone {ZONE} --add '6.1.{ZONE} 300 IN PTR till.luna.'"),
)
verdict(
    home.values == ["printer.luna."] and away.kind == "NXDOMAIN",
    f"after the move, Luna's own local name gets: {home}; the same private name at Mars: {away}",
)
