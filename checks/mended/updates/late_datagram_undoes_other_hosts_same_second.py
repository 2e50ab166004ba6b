"""Input: Two DHCP updaters with right clocks. The first signs an update by UDP, which the network holds. 0.5 s later (Kea's timeout), in the same
  second, the other gives the name another address, which is acknowledged. The first datagram arrives 6 s later.
Fault: It is applied. Promises: ST3, B13. Cause: Updater.update dates a signature at the END of its second, so a change in that second is not later.
With --control the second update is in the next second.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from changes_rig import *

CONTROL = "--control" in sys.argv
one()
time.sleep(11)
assert udp(signed("warm.earth.", "192.0.2.1")) == "NOERROR"
time.sleep(1.02 - time.time() % 1)
held, second = signed("laptop.earth.", "192.0.2.1"), int(time.time())
time.sleep(1.2 if CONTROL else 0.5)
assert udp(signed("laptop.earth.", "192.0.2.2"), "127.0.8.2") == "NOERROR"
assert CONTROL or int(time.time()) == second, "the gateway was too slow for this input"
time.sleep(6)
rcode = udp(held)
verdict(
    seen("laptop.earth.") == ["192.0.2.2"],
    f"192.0.2.2 was acknowledged; the late datagram gets {rcode}, and the name has {seen('laptop.earth.')}",
)
