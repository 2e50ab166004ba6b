"""Input: Mars subscribes to depot.earth. In Mars's blackout the zone gets a private name, moves from Earth to Luna, and is hidden there.
Earth hears of that. The suffix is then given to Titan, which is out of reach. Nobody gives `publish`. Mars's blackout ends.
Fault: Earth sends Mars the hidden zone's updates after all. The private name is in Mars's data folder.
Right: "The old island stops sending its subscribers the updates from before when it hears" (docs/guide/hiding.md).
Promises: that page, "Nothing of the zone is sent". The fix of tail-outlives-hide missed it.
Cause: Partings.abroad says PUBLISHED whenever the present holder's list does not yet speak for the name, and Earth stores
nothing of the WITHDRAWN that it saw before.
With --control, the suffix stays at Luna.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE, SECRET = "depot.earth.", "qzk7patient"
federation(
    {
        "earth": ({"earth.": "", ZONE: ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "titan": ({"titan.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "titan"), ("earth", "mars", 64000)],
)
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0), "Mars did not fill"
time.sleep(6)
blackout("mars", 1200)
update("earth", ZONE, f"{SECRET}.{ZONE} 300 IN A 192.0.2.66")
for batch in range(12):
    update(
        "earth",
        ZONE,
        *(f'h{batch}-{each}.{ZONE} 300 IN TXT "{os.urandom(60).hex()}"' for each in range(100)),
    )
move("earth", "luna", ZONE)
assert settled("earth", f"{SECRET}.{ZONE}").values
do("luna", f"hide {ZONE}")
assert wait(lambda: not look("earth", f"{SECRET}.{ZONE}").values), "Earth did not hear of the hide"
cut("titan")
if not CONTROL:
    give("earth", {"luna": ["luna."], "titan": ["titan.", ZONE]})
    assert wait(lambda: "zone-moved" in alarms("luna")), "the suffix did not move"
time.sleep(5)
blackout("mars", -60)
shown = wait(lambda: SECRET in str(history("mars", ZONE)), 45)
stored = sh(f"grep -rl {SECRET} mars/data")
verdict(
    not shown and not stored,
    f"Mars's `history` shows the hidden name: {shown}; its files that have it: {stored.split()}",
)
