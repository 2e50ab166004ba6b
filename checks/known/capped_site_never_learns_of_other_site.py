"""Input: A fleet made by `site add`, with `max_bytes_per_day` on one site's link. Changes to a zone that the site holds whole use up
the three quarters of the cap that changes may have. A host there then asks for a name of a site that this one has not heard of.
Fault: The miss is not answered, though a quarter of the cap is unused and a name of a known site is answered at once. The site must first
learn of the other, and headquarters' reply to that question waits as "news of the directory", for up to a day. `lookup --explain` says
"Wait for the link to hq", which works, and `names list --pending` is empty.
Right: The name is answered within a few round trips, from the quarter that is kept for misses.
Promises: docs/design/links.md, "A daily cap": requests and replies "go first, and have the last quarter to themselves".
docs/guide/fleet.md: "The first miss for another site's name therefore takes one more round trip to headquarters."
Cause (from reading): `Aside.Wish` and `Aside.Briefing` travel as notices, which `Budget.Leave.URGENT.admits` does not let pass.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the changes, so that the cap is not reached."""
import sys

from operator_rig import *

PATIENCE = 60
headquarters({"hq.": ""})
add_site("ship1", "--replicate hq.")
for name in ("ship2", "ship3"):
    add_site(name)
for name in ("ship1", "ship2", "ship3"):
    start_site(name)
assert seconds_for(
    "ship1", "bridge.ship3.fleet.", 30
), "no other site's name resolves, even with no cap"
cap("ship1", 200000)
if "--control" not in sys.argv:
    use_up_share()
known = seconds_for("ship1", "ns1.ship3.fleet.", 30)
assert known, "the cap leaves no room even for a known site's name"
unknown = seconds_for("ship1", "bridge.ship2.fleet.", PATIENCE)
verdict(
    unknown is not None,
    f"a known site's name took {known} s; an unknown site's "
    + (f"took {unknown} s" if unknown else f"was still not answered after {PATIENCE} s"),
)
