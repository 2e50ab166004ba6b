"""Input: A host whose clock is 5 s fast connects by TCP and signs an update, which lies in the connection for 5 s. After 3 s another changes the name.
Fault: It is applied. 4e555b16f refuses it. Promises: ST3, B13. Cause: KeyedExchange.ageMs asks the connection only if the signature is still in the future.
With --control the clock is right.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from changes_rig import *

CONTROL = "--control" in sys.argv
one()
time.sleep(11)
stalled = socket.create_connection((EARTH, 53), source_address=("127.0.8.4", 0))
held = signed("f.earth.", "192.0.2.1", 0 if CONTROL else 5)
time.sleep(3)
assert call("/v1/updates", line(["f.earth. 300 A 192.0.2.2"]))[0] == 200
time.sleep(2)
stalled.sendall(len(held).to_bytes(2, "big") + held)
rcode = dns.rcode.to_text(stalled.recv(999)[5] & 15)
verdict(
    seen("f.earth.") == ["192.0.2.2"],
    f"192.0.2.2 was acknowledged; the late update gets {rcode}, and the name has {seen('f.earth.')}",
)
