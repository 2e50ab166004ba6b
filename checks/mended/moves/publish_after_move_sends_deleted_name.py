"""Input: Mars subscribes to depot.earth. In Mars's blackout the zone gets a private name by mistake, and moves from Earth to Luna.
Luna hides it, and Earth hears of that. Luna deletes the name, and publishes the zone again. Mars's blackout ends.
Fault: Earth sends Mars the updates from before the hide. The deleted name is in Mars's data folder.
Right: It is not there, as at 0.5.0 (--old), or if the zone has stayed at Earth.
Promises: docs/guide/hiding.md, "the old island stops sending its subscribers the updates from before when it hears". d7678e4d missed it.
Cause: Partings.isWithdrawn is cleared by any list that shows the zone. Only an own zone's tail is dropped if the zone changed while hidden.
With --control, the zone does not move, and Earth gives the orders.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE, SECRET = "depot.earth.", "qzk7patient"
RECORD, holder = f"{SECRET}.{ZONE} 300 IN A 192.0.2.66", "earth" if CONTROL else "luna"
federation(
    {
        "earth": ({"earth.": "", ZONE: ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "mars", 64000)],
)
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0), "Mars did not fill"
time.sleep(6)
blackout("mars", 1200)
update("earth", ZONE, RECORD)
for batch in range(12):
    update(
        "earth",
        ZONE,
        *(f'h{batch}-{each}.{ZONE} 300 IN TXT "{os.urandom(60).hex()}"' for each in range(100)),
    )
if not CONTROL:
    move("earth", "luna", ZONE)
assert settled("earth", f"{SECRET}.{ZONE}").values
do(holder, f"hide {ZONE}")
assert CONTROL or wait(
    lambda: not look("earth", f"{SECRET}.{ZONE}").values
), "Earth did not hear of the hide"
time.sleep(3)
update(holder, ZONE, delete=[RECORD])
do(holder, f"publish {ZONE}")
time.sleep(5)


def stored():
    return sh(f"grep -rls {SECRET} mars/data").split()


assert not stored(), "Mars was not cut off"
blackout("mars", -60)
leaked = wait(stored, 45)
seen = settled("mars", f"{SECRET}.{ZONE}", seconds=60)
steps = history("mars", ZONE)
verdict(
    not leaked and SECRET not in str(steps),
    f"the deleted name reached Mars's files: {leaked}; its history of {len(steps)} steps shows it: {SECRET in str(steps)}; a lookup gets: {seen}",
)
