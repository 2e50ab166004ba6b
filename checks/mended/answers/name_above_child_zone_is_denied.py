"""Input: an island has earth., and the operator adds the zone lab.north.earth. with `zone add`, which asks for no delegation.
Fault: north.earth. gets NXDOMAIN, which denies all below it, while the same gateway answers www.lab.north.earth.
Right: NODATA, as the names above an override get.
Promises: D2 (empty non-terminals follow RFC 8020), B1.
Cause: Walk.run turns NXDOMAIN into NODATA only above overrides, and not above the apexes of other zones.
With --control the parent has an NS record for the child.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from clients_rig import *

one({"earth.": "lab.north NS ns\n" if "--control" in sys.argv else ""})
pathlib.Path("lab.zone").write_text(HEAD.format("lab.north.earth.", 1) + "www A 10.0.0.1\n")
print(order("zone add lab.zone"))
assert addresses(EARTH, "www.lab.north.earth.")
code = ask(EARTH, "north.earth.").rcode()
verdict(
    code == 0, f"www.lab.north.earth. is answered, and north.earth. gets {dns.rcode.to_text(code)}"
)
