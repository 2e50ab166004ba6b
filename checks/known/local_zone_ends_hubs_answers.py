"""Input: earth -- tharsis -- rover, which has Tharsis in ask_hubs. Earth has the suffixes earth. and `.`, as the guide to outside
names says. Tharsis holds earth. whole, and has 168.192.in-addr.arpa. as a local zone, as the guide to fleets says. The link to
Earth falls, and a host at the rover asks for help.earth.
Fault: the miss stays pending for the whole outage, though Tharsis holds the name. A hub with any local zone under any suffix of
an origin answers for none of that origin's names, and under `.` every local zone is one. The manual has no such condition,
and no alarm is raised. Only `lookup --explain` and the source's comments tell of it.
Right: the hub answers the names that its local zone does not cover.
Cause (by reading): HubOffer.canServe refuses by FeedWays.isCovered, which asks only who owns each local zone's apex.
Exits 1 while the fault is there. With --control Tharsis has no local zone."""
from hubs_rig import *

islands(
    {
        "earth": ({"earth.": "www A 192.0.2.1\nhelp A 192.0.2.3"}, "--suffix earth.,."),
        "tharsis": ({"tharsis.": ""}, ""),
        "rover": ({"rover.": ""}, ""),
    },
    [("earth", "tharsis", 0.5), ("tharsis", "rover", 0.05)],
    {"rover": 'ask_hubs = ["tharsis"]'},
)
admin("tharsis", "subscribe", patterns="earth.")
assert wait(lambda: replicas("tharsis")["earth."]["whole"]), "the hub has no copy"
if not CONTROL:
    add_zone("tharsis", "168.192.in-addr.arpa.", "1.1 PTR router.tharsis.", local="true")
assert has("rover", "www.earth.", "192.0.2.1")
time.sleep(3)

link_down("earth", "tharsis")
right = has("rover", "help.earth.", "192.0.2.3", 30)
verdict(
    right,
    f"help.earth. is {look('tharsis', 'help.earth.')} at Tharsis, and {look('rover', 'help.earth.')} at the rover, "
    f"whose sources are {status('rover')['misses']['sources']}",
)
