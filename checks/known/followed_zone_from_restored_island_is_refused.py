"""Input: Earth was once restored and resumed. It later follows depot.earth. at serial 1. The zone moves to Luna as the manual says.
Fault: Luna's `primary add` fails: "its serial, 1, is not newer than ours, 100000083", a serial that nobody ever showed.
The zone misses on every island, under `primary-behind`, whose advice is to raise the serial or to `rewind`.
Right: Luna goes on from the primary's serial that Earth last served.
Promises: docs/guide/moving.md, "Other kinds of zone"; B14. Akin to KW4, but with no `primary remove`.
Cause: OwnSerials.handOver raises the deed's serial to line.floor() - 1 also for a followed zone, which isBelowFloor exempts.
With --control, Earth was never restored. With --before, the zone is followed before the backup.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, PRIMARY = "depot.earth.", "gate.depot.earth.", "127.0.9.1"
bind(PRIMARY, {ZONE: zone_file(ZONE, "gate A 192.0.2.7")})
federation({"earth": ({"earth.": ""}, ""), "luna": ({"luna.": ""}, "")}, [("earth", "luna")])
if "--before" in sys.argv:
    do("earth", f"primary add {ZONE} {PRIMARY}")
if not CONTROL:
    do("earth", "backup earth.backup")
    restore("earth", "earth.backup")
    do("earth", "resume --all")
    wait(lambda: "awaits-joins" not in alarms("earth"), 20)
do("earth", f"primary add {ZONE} {PRIMARY}")
give("earth", {"luna": ["luna.", ZONE]})
assert wait(lambda: "zone-awaited" in alarms("luna"))
code, out, _ = attempt("luna", f"primary add {ZONE} {PRIMARY}")
verdict(
    code == 0,
    f"{out.strip()} { {name: (settled(name, NAME, seconds=3), alarms(name)) for name in IPS} }",
)
