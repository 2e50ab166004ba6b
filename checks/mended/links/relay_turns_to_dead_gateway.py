"""Input: Earth sends to Mars through an orbiter, and Mars answers directly, so each contact is one-way. Mars has three gateways and no station.
The gateway that the orbiter lists second is down, as for a repair. The first lives. Earth saves an update every few seconds.
Fault: The orbiter leaves the live gateway, and sends everything to the dead one for 25 s in every 75. Those updates, and all behind them,
wait for Earth's timeout: 30 s here, and a whole round trip more on a long link. The journal admits the lost third.
Right: Each update arrives within seconds, as at 0.5.0 (`--released`).
Promises: N11, F1; no slower than 0.5.0.
Cause: `Link.outlet` calls `aimElsewhere` for packets in transit, so the losses come in runs of 25 s, which the hop's repair cannot cover.
Run from the root of a git checkout. Exits 1 while the fault is there. `--control` leaves all three gateways running."""
import os
import sys

from releases_rig import release

if "EARLIER" not in os.environ:
    os.environ["EARLIER"] = release("185f5fcb") + "/bin/interisland"
import link_rig
import rig
from link_rig import *

if "--released" in sys.argv:
    rig.II = link_rig.II = os.environ["EARLIER"]
HOME, ORBITER, GATEWAYS = "127.43.1.1", "127.43.2.1", ["127.43.4.1", "127.43.4.2", "127.43.4.3"]
earth = Party("earth", 1, [HOME], {"mars": GATEWAYS, "orbiter": [ORBITER]})
orbiter = Party("orbiter", 2, [ORBITER], {"earth": [HOME], "mars": GATEWAYS}, relay=True)
mars = Party("mars", 4, GATEWAYS, {"earth": [HOME], "orbiter": [ORBITER]}, "--replicate earth.")
federate(
    [earth, orbiter, mars],
    "".join(
        contact(a, b, 0.3, both=False)
        for a, b in [("earth", "orbiter"), ("orbiter", "mars"), ("mars", "earth")]
    ),
)
assert (
    mars.seconds_until("earth.", earth.add_host(), 90) is not None
), "no change flows even before the fault"
if not CONTROL:
    mars.kill(GATEWAYS[1])
mars.leader()
began, times = time.monotonic(), []
while time.monotonic() - began < 100:
    took = mars.seconds_until("earth.", earth.add_bulk(20), 120)
    times.append(120 if took is None else took)
    time.sleep(6)
verdict(max(times) < 20, f"updates took {times} s")
