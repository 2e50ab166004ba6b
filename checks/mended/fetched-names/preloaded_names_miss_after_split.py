"""Input: Mars holds lib.earth. whole, and preloads a.sub.lib.earth. Earth then makes sub.lib.earth.
a zone of its own, with the same name in it. Mars hears of that, and later Earth stops.
Fault: the preloaded name misses in the outage, with no order given at Mars.
Right: it moves to the zone that now encloses it, as a name that was preloaded by a request does.
Cause: Partials.keep lists the name under its old apex and sends no request, so the origin has no
subscription to move. With --merge Earth removes lib.earth., and has the name in earth. instead.
With --control the preload comes before the subscription.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import time

import rig
from rig import MARS

NAME = "a.sub.lib.earth."
RECORD = f"{NAME} 300 IN A 10.0.0.1"


def preload():
    said = rig.order("preload names.txt --wait 30", "mars", MARS)
    assert "1 held" in said, said


earth, _ = rig.two({"earth.": "", "lib.earth.": RECORD + "\n"}, {"mars.": ""}, delay=0.2)
assert rig.wait(lambda: "mars-1" in rig.order("status", "mars", MARS))
with open("names.txt", "w") as file:
    print(NAME, file=file)
if "--control" in sys.argv:
    preload()
rig.order("subscribe lib.earth.", "mars", MARS)
assert rig.wait(lambda: "10.0.0.1" in rig.order("zone export lib.earth.", "mars", MARS))
if "--control" not in sys.argv:
    preload()
if "--merge" in sys.argv:
    rig.order(f"update --zone earth. --add '{RECORD}'")
    rig.order("zone remove lib.earth.")
else:
    with open("new.zone", "w") as file:
        print(rig.HEAD.format("sub.lib.earth.", 1) + RECORD, file=file)
    assert rig.order("zone add new.zone").startswith("Added")
assert rig.ask(rig.EARTH, NAME).answer
time.sleep(15)
earth.kill()
earth.wait()
held = bool(rig.ask(MARS, NAME).answer)
rig.verdict(held, f"In the outage the preloaded name {'is answered' if held else 'misses'}")
