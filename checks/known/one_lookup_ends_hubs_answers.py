"""Input: earth -- 0.5 s -- tharsis -- 50 ms -- rover, which has Tharsis in ask_hubs. Tharsis holds earth. whole. That zone has
one name under lab.earth., and Earth is told to follow lab.earth. from a primary that is down, so absent names there miss for now.
The link to Earth falls. A host at the rover looks up one absent name under lab.earth., and then names that Tharsis holds.
Fault: that one lookup makes the hub send the rover round to Earth, which is cut off. Every later miss of the rover stays
pending, though Tharsis holds the name 50 ms away. The hub is tried again in an hour, and that name is then still outstanding,
so by reading the wait doubles up to five days. Any caveat does it, such as that of `primary-behind`.
Right: the one name waits, and the hub goes on answering what it holds.
Cause (by reading): HubOffer.canPlace takes OwnRequests.isAwaited for a disagreement on whose the name is, and screen gives up.
That is true under a caveat only where the zone has a verdict (UnknownCuts.awaitsCaveat), so the outpost asks for such a name.
Exits 1 while the fault is there. With --control the absent name is not under lab.earth."""
from hubs_rig import *

islands(
    {
        "earth": (
            {
                "earth.": "www A 192.0.2.1\nmail A 192.0.2.2\nhelp A 192.0.2.3\nprinter.lab A 192.0.2.4"
            },
            "",
        ),
        "tharsis": ({"tharsis.": ""}, ""),
        "rover": ({"rover.": ""}, ""),
    },
    [("earth", "tharsis", 0.5), ("tharsis", "rover", 0.05)],
    {"rover": 'ask_hubs = ["tharsis"]'},
)
admin("tharsis", "subscribe", patterns="earth.")
assert wait(lambda: replicas("tharsis")["earth."]["whole"]), "the hub has no copy"
assert has("rover", "www.earth.", "192.0.2.1")
attempt("earth", "primary add lab.earth. 127.0.98.1:53")
assert wait(
    lambda: look("tharsis", "typo.lab.earth.").kind == "pending", 20
), "the hub has not heard of the awaited zone"
time.sleep(3)
link_down("earth", "tharsis")
assert has("rover", "mail.earth.", "192.0.2.2", 10), "the hub does not answer in the outage"

look("rover", "typo.earth." if CONTROL else "typo.lab.earth.")
time.sleep(3)
right = has("rover", "help.earth.", "192.0.2.3", 30)
verdict(
    right,
    f"help.earth. is {look('tharsis', 'help.earth.')} at Tharsis, and {look('rover', 'help.earth.')} at the rover, "
    f"whose sources are {status('rover')['misses']['sources']}",
)
