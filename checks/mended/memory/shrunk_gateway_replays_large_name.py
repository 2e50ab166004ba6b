"""Input: A lone gateway of 2 GiB takes an update that gives one name 15 MB of records. It is killed, and started with 256 MiB.
Fault: It applies the update again, under the room that it had then, and ends with OutOfMemoryError at every start.
Right: It answers for its own zone.
Promises: N13, L20.
Cause: NameRoom is lowered by a command, which comes after the entries that are already in the log.
--control has 5 MB.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

node = lone(2048)
words = " ".join(["a" * 249] * 40)
records = [f"keys.earth. 300 IN TXT {n} {words}" for n in range(500 if CONTROL else 1500)]
assert update(node, "earth.", records)[0] == 200
node.kill()
node.wait()
node.mib = 256
node, died = restarts(node, 2, 8)
verdict(serves_own(node), f"{died} starts died: {last_words(node)}")
