"""Input: an island is given, by force, a signed zone in which one set has no signature. It is exported, removed and added again.
Fault: `zone add` refuses the gateway's own export, even with --force, so the whole zone stays away until its signer is reached.
Right: --force takes it.
Promises: none outright; runbooks.md, "Replace an unsound zone".
Cause: 7e14c7b6. ZoneRoutes.add calls Signatures.checkWhole whatever the flags.
--control has no such set.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

text = open(signed_zone("b.earth.", 3)).read() + "new A 10.0.0.2\n" * (not CONTROL)
lone(2048, {"earth.": ""})
open("first.zone", "w").write(text)
print(order("zone add first.zone --force --keep-serial"))
open("b.zone", "w").write(order("zone export b.earth.") + "\n")
print(order("zone remove b.earth. --force"))
said = order("zone add b.zone --force --keep-serial")
verdict(isinstance(serial(EARTH, "b.earth."), int), said)
