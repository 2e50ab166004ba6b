"""Input: Mars subscribes to lib.earth., and preloads two of its names while the copy is on its way.
The link towards Earth is out for a while, so the copy comes before their reply. Mars unsubscribes,
and later Earth stops.
Fault: the preloaded names miss in the outage.
Right: names that were preloaded keep their answers when a whole zone becomes partial.
Cause: Partials.keep lists a name only if its zone is whole at the order, and EarlyReplies.passOver
lists none when the zone is whole at the reply. With --control the preload is repeated after it.
Run from the root of a checkout. Exits 1 while the fault is there."""
import os
import sys
import time

import rig
from rig import EARTH, MARS

NAMES = ["a.lib.earth.", "b.lib.earth."]
CUT = f"""table inet cut {{
chain out {{
type filter hook output priority 0
ip daddr {EARTH} udp dport 4556 drop
}}
}}
"""


def order(words):
    said = rig.order(words, "mars", MARS)
    print(f"{words}: {said}")
    return said


def is_whole():
    return "10.0.0.1" in rig.order("zone export lib.earth.", "mars", MARS)


def stop(node):
    node.kill()
    node.wait()


rig.tools("nft")
with open("cut.nft", "w") as file:
    file.write(CUT)
bulk = "".join(f"t{n} TXT {os.urandom(100).hex()}\n" for n in range(20000))
zones = {"earth.": "", "lib.earth.": "a A 10.0.0.1\nb A 10.0.0.2\n" + bulk}
earth, _ = rig.two(zones, {"mars.": ""}, delay=1)
assert rig.wait(lambda: rig.ask(MARS, "ns.earth.").answer, 90)
order("subscribe lib.earth.")
time.sleep(2)
rig.must("nft -f cut.nft")
with open("names.txt", "w") as file:
    print(*NAMES, sep="\n", file=file)
assert "2 pending" in order("preload names.txt --wait 0")
assert rig.wait(is_whole, 90)
rig.must("nft delete table inet cut")
assert rig.wait(lambda: rig.ask(MARS, "earth.", "NS").answer, 90)
time.sleep(5)
if "--control" in sys.argv:
    order("preload names.txt")
order("unsubscribe lib.earth.")
assert rig.wait(lambda: not is_whole())
time.sleep(15)
stop(earth)
missed = [name for name in NAMES if not rig.ask(MARS, name).answer]
rig.verdict(not missed, f"In the outage {len(missed)} of {len(NAMES)} preloaded names miss")
