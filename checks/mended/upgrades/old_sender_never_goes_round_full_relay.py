"""Input: Earth and Mars still run 4e555b16f. The plan has two ways between them, by the relays `near` and `far`, which run this
version. Another program leaves `near` 100 MiB. Earth makes 100 large updates.
Fault: `near` now answers probes and takes 32 packets for each round trip to Mars. Earth reads its NoRoom as a plain answer, so it never turns to `far`,
and sends the same packets over and over. The feed crawls beside an idle way.
Right: Mars is current within 60 s, as with --old=all, where `near` falls silent and is gone round, and with --old=none.
Promises: F1, B14; that parties of 0.7 and 0.8 work together.
--control leaves `near` its room. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

sys.argv.append("--old=earth,mars")
from disk_rig import *  # noqa: E402

build(
    {"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "--replicate earth.")},
    ["near", "far"],
    [
        ("earth", "near", 8_000_000, 0.2),
        ("near", "mars", 8_000_000, 0.2),
        ("earth", "far", 8_000_000, 0.2),
        ("far", "mars", 8_000_000, 0.8),
    ],
    {},
)
assert timed("first copy", lambda: held("mars", "earth."), 90)
time.sleep(2)
near, far = meter("earth", "near"), meter("earth", "far")
if not CONTROL:
    leave("near", 100)
time.sleep(3)
newest = churn("earth", "earth.", 100)
right = timed("Mars is current", lambda: held("mars", "earth.") == newest, 60)
verdict(
    right,
    f"Mars has serial {held('mars', 'earth.')} of {newest}; Earth sent {near()} bytes to near and {far()} to far, and has the alarms {kinds('earth')}",
)
