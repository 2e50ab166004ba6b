"""Input: Something else fills a lone gateway's disk. The gateway is killed, and starts on its reserve. What that start has left over is taken too.
  That happens four times.
Fault: From the second start on, it answers nothing.
Right: It answers after each start.
Cause: The reserve was made again only with 64 MiB to spare.
Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *

init("earth", 1, EARTH, {"earth.": "www A 192.0.2.1\n"})
must("mkdir -p earth/data/earth-1 && mount -t tmpfs -o size=400m none earth/data/earth-1")
form("earth")
node = start("earth", EARTH)
assert node.up and wait(lambda: os.path.exists("earth/data/earth-1/reserve"))
answered = []
for round in range(4):
    time.sleep(3)
    node.kill(), node.wait()
    time.sleep(1)
    sh(f"cat /dev/zero >earth/data/earth-1/ballast{round}")
    node = start("earth", EARTH, 20)
    answered.append(bool(node.up and ask(EARTH, "www.earth.").answer))
verdict(all(answered), f"the starts answered: {answered}")
