"""Input: A host's clock is 2 minutes fast, and it sends one update. NTP sets the clock right. Another changes a name, and 4 s later the host does.
Fault: SERVFAIL, though clocks are right and nothing is late. It lasts an hour, and hits every host behind that address. 4e555b16f takes it. The manual does not say so.
Promise: U5. Cause: ClockLeads keeps the lead whatever follows. With --control the clock was never fast.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from changes_rig import *

CONTROL = "--control" in sys.argv
one()
time.sleep(11)
assert udp(signed("g.earth.", "192.0.2.1", 0 if CONTROL else 120)) == "NOERROR"
assert call("/v1/updates", line(["h.earth. 300 A 192.0.2.2"]))[0] == 200
time.sleep(4)
rcodes = [udp(signed("h.earth.", f"192.0.2.{i}")) for i in (3, 4, 5)]
verdict("NOERROR" in rcodes, f"three new updates get {rcodes}")
