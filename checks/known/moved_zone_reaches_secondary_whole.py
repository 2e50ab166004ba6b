"""Input: A zone moves from Earth to Mars, which subscribes to it and has its last serial. It then takes three updates there.
Fault: Mars's IXFR from the serial at which the zone moved gives the whole zone, so a secondary skips serials.
Right: The IXFR gives each serial.
Cause: OwnSerials.begin notes the old island's last serial as reused, though the zone has the same records.
--control asks from the serial after that one. Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

Z = "farm.earth."
federation(
    {
        "earth": ({"earth.": "", Z: "www A 10.0.0.1"}, ""),
        "mars": ({"mars.": ""}, f"--replicate {Z}"),
    },
    [("earth", "mars")],
)
assert wait(lambda: serial(IPS["mars"], Z) == 1, 40)
give("earth", {"earth": ["earth."], "mars": ["mars.", Z]})
assert wait(lambda: "zone-awaited" in alarms("mars"), 90), alarms("mars")
open("moved.zone", "w").write(do("earth", f"zone export {Z}"))
do("mars", "zone add moved.zone")
for n in (2, 3, 4):
    update("mars", Z, f"h{n}.{Z} 60 IN A 10.0.0.{n}")
assert serial(IPS["mars"], Z) == 4
since = 2 if CONTROL else 1
steps = serials_after(IPS["mars"], Z, since, keytext("mars"))
verdict(steps == list(range(since + 1, 5)), f"Mars's IXFR from {since} has the steps {steps}")
