"""Input: a zone has a set of 70 kB, and then gains a secondary. It is exported, removed and added again, as the runbook for an unsound zone says.
Fault: `zone add` refuses the gateway's own export, even with --force, so the zone stays away.
Right: it is taken. zone-files.md says that a set that was already larger stays.
Promises: none outright; runbooks.md, "Replace an unsound zone".
Cause: 7e14c7b6. ZoneRoutes.add checks LargeSets against an empty zone, and has no way round but `secondary remove`.
--control has no secondary.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

words = " ".join(["a" * 250] * 4)
lone(2048, {"earth.": "", "b.earth.": "".join(f"keys TXT {n} {words}\n" for n in range(70))})
if not CONTROL:
    print(order("secondary add 127.0.2.1:53 b.earth."))
open("b.zone", "w").write(order("zone export b.earth.") + "\n")
print(order("zone remove b.earth. --force"))
assert not isinstance(serial(EARTH, "b.earth."), int)
said = order("zone add b.zone --force")
verdict(isinstance(serial(EARTH, "b.earth."), int), said)
