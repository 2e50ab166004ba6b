"""Input: An operator gives 'zone load --dry-run'. A host whose clock is 20 s slow then adds a name that nobody has ever touched.
Fault: SERVFAIL, for every name of the zone and for as long as the clock lags. 4e555b16f takes it. updates.md excepts only a name that another has changed.
Cause: RecordedOrders proposes Begun with the zone for every order, a dry run or a refused one too. With --control there is no dry run.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from changes_rig import *

CONTROL = "--control" in sys.argv
one()
time.sleep(11)
open("e.zone", "w").write(order("zone export earth.") + "\n")
if not CONTROL:
    print(order("zone load e.zone --dry-run"))
rcode = udp(signed("new.earth.", "192.0.2.1", -20))
verdict(rcode == "NOERROR", f"the update gets {rcode}")
