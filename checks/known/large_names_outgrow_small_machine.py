"""Input: A gateway is told that its machine has 256 MiB. Its zone has three names of 14 MB, and each gains a child.
Fault: It needs over 300 MiB.
Right: Its peak resident memory is under 256 MiB.
Cause: Tables lie outside the heap, and an edit copies the large names beside it. See journal/bugs/large_names_outgrow_small_machine.md.
--control has names of 1 MB.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

words = " ".join(["a" * 249] * 40)
zone = "".join(
    f"{name} TXT {n} {words}\n" for name in "abc" for n in range(100 if CONTROL else 1400)
)
node = lone(256, {"earth.": zone})
for name in "abc":
    assert update(node, "earth.", [f"kid.{name}.earth. 300 IN A 192.0.2.1"])[0] == 200
time.sleep(12)  # a checkpoint follows
verdict(peak(node) < 256, f"a peak of {peak(node)} MiB on a machine of 256")
