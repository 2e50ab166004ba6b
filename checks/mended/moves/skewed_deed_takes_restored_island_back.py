"""Input: Earth's clock is 240 s ahead. A followed zone moves to Luna at serial 1, and Luna serves it up to serial 4. Luna is restored
from a backup made before the move, and gives `primary add` again.
Fault: Luna begins again at the deed's serial 1, below what its lost life served, until it has caught up.
Right: It begins at the primary's serial 4. Promises: A4, B12. Cause: OwnSerials.isInheritedInThisEpoch compares two clocks (5da60b4c).
With --control, the clocks agree. Exits 1 while the fault is there."""
from known_rig import *
import threading

Z, P = "depot.earth.", "127.0.9.1"
bind(P, {Z: zone_file(Z, "gate A 192.0.2.7")})
federation({"earth": ({"earth.": ""}, ""), "luna": ({"luna.": ""}, "")}, [("earth", "luna")])
stop("earth")
run_with_clock("earth", 0 if CONTROL else 240)
do("luna", "backup luna.backup")
do("earth", f"primary add {Z} {P}")
give("earth", {"luna": ["luna.", Z]})
assert wait(lambda: "zone-awaited" in alarms("luna"), 20), alarms("luna")
do("luna", f"primary add {Z} {P}")
for n in (2, 3, 4):
    edit(P, Z, "add", f"h{n}", 300, "A", "192.0.2.1")
notify("luna", Z, P)
assert wait(lambda: serial(IPS["luna"], Z) == 4)
restore("luna", "luna.backup")
do("luna", "resume --all")
assert wait(lambda: "zone-awaited" in alarms("luna"), 30), alarms("luna")
seen = set()


def poll():
    while True:
        try:
            seen.add(serial(IPS["luna"], Z))
        except Exception:
            pass


threading.Thread(target=poll, daemon=True).start()
print(attempt("luna", f"primary add {Z} {P}"))
assert wait(lambda: 4 in seen, 10)
steps = serials_after(IPS["luna"], Z, 1, keytext("luna"))
verdict(steps == [4] and not seen & {1, 2, 3}, f"served {seen}; IXFR {steps}; {alarms('luna')}")
