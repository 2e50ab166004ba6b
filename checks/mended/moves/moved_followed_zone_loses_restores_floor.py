"""Input: Earth follows depot.earth. and is backed up. It gives `primary remove` and takes updates to serial 5. It is restored, and its
primary confirms serial 1. The zone moves to Luna, which gives `primary add`, then `primary remove`, and takes an update.
Fault: Luna numbers the zone at serial 2, which Earth's lost life served with other records, and which is below 5.
Right: The zone leaps past the lost life's serials, as it does for `primary remove` at Earth.
Promises: A4, I9, B12. Cause: OwnSerials.handOver drops the floor (5da60b4c).
With --control, the zone does not move. Exits 1 while the fault is there."""
from known_rig import *

Z, P = "depot.earth.", "127.0.9.1"
bind(P, {Z: zone_file(Z, "gate A 192.0.2.7")})
federation({"earth": ({"earth.": ""}, ""), "luna": ({"luna.": ""}, "")}, [("earth", "luna")])
do("earth", f"primary add {Z} {P}")
do("earth", "backup earth.backup")
do("earth", f"primary remove {Z}")
for n in range(4):
    update("earth", Z, f"lost{n}.{Z} 300 IN A 10.0.0.1")
shown = serial(IPS["earth"], Z)
restore("earth", "earth.backup")
do("earth", "resume --all")
wait(lambda: "awaits-joins" not in alarms("earth"), 10)
print(attempt("earth", f"primary add {Z} {P}"))
at = "earth" if CONTROL else "luna"
if not CONTROL:
    give("earth", {"luna": ["luna.", Z]})
    assert wait(lambda: "zone-awaited" in alarms("luna"))
    added = attempt("luna", f"primary add {Z} {P}")
    if added[0]:
        verdict(True, f"refused: {added}")
print(do(at, f"primary remove {Z}"))
update(at, Z, f"new.{Z} 300 IN A 10.0.0.2")
now = serial(IPS[at], Z)
verdict(is_older(shown, now), f"the lost life served {shown}; {at} now gives {now}; {alarms(at)}")
