"""Input: At the authority, `party add --local` gives depot.hq. to Earth's entry, which is to change only what this island
knows and move nothing. Later somebody adds a site, in an order that has nothing to do with that suffix.
Fault: `site add` offers depot.hq. to Earth, and headquarters signs it over at once. The zone stops resolving, at home and
everywhere, and takes no updates. Earth holds a suffix that is not in its entry.
Right: `--local` moves no suffix, so headquarters goes on serving the zone.
Promises: M16, B15; docs/guide/administration.md, "The directory".
Cause: FederationState.publish runs Conveyancing.ordered over every suffix for any order, and that compares the deeds with
the entries as this island has them, local ones included.
With --control, no site is added.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

NAME = "gate.depot.hq."
federation(
    {"hq": ({"hq.": "", "depot.hq.": "gate A 192.0.2.7"}, ""), "earth": ({"earth.": ""}, "")},
    [("hq", "earth")],
)
open("entry.toml", "w").write(
    do("hq", "party export earth").replace('["earth."]', '["earth.", "depot.hq."]')
)
print(do("hq", "party add entry.toml --local").strip())
time.sleep(5)
assert look("hq", NAME).values == ["192.0.2.7"], "the local order itself moved the zone"
if not CONTROL:
    add_site("shop", more="--suffix shop.fleet.", start=False)
wait(lambda: not look("hq", NAME).values, 10)
print(do("earth", "party list"))
verdict(
    look("hq", NAME).values == ["192.0.2.7"],
    f"headquarters' own name {NAME} gets: {look('hq', NAME)}; its alarms: {alarms('hq')}",
)
