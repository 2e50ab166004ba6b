"""Input: A lone gateway of 2 GiB takes an update that gives one name 15 MB of records. It is killed, and started with 256 MiB. Its disk has
  160 MiB free, or as many as a number says.
Fault: It ends with OutOfMemoryError at every start.
Right: It answers for its own zone, with the update.
Cause: A borrowed heap took at most half of the free disk.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

FREE_MIB = next((int(word) for word in sys.argv if word.isdigit()), 160)
must("mkdir -p earth/data && mount -t tmpfs -o size=1g none earth/data")
node = lone(2048)
words = " ".join(["a" * 249] * 40)
assert (
    update(node, "earth.", [f"keys.earth. 300 IN TXT {n} {words}" for n in range(1500)])[0] == 200
)
node.kill()
node.wait()
must(f"fallocate -l {shutil.disk_usage('earth/data').free - (FREE_MIB << 20)} earth/data/ballast")
node.mib = 256
node, died = restarts(node, 4, 8)
right = serves_own(node) and serial(EARTH, "earth.") == 2
verdict(right, f"{died} starts died: {last_words(node)}")
