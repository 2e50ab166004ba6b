"""Input: A program follows http.md, renews twice a second, and sends 60,000 updates to a zone in which another changes OTHER names 20 times a second.
Fault: Each batch waits for two renewals, about 1 s, so the call takes ten times as long (the command: 0.2 s a batch). This is a timer, not load.
Cause: LastChanges.mayUndo gives up above FEW_NAMES (1,000), and a batch has 5,000 to 10,000 names.
With --control the other writes to another zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from changes_rig import *

CONTROL = "--control" in sys.argv
one({"earth.": "", "other.earth.": ""})


def timed(prefix):
    body, began = (
        b"".join(line([f"{prefix}{i}.earth. 60 A 10.2.2.2"]) for i in range(60_000)),
        time.monotonic(),
    )
    assert stamped("/v1/updates", body)[0] == 200
    return time.monotonic() - began


def dhcp(zone="other.earth." if CONTROL else "earth."):
    for i in range(10**6):
        call("/v1/updates", line([f"d{i}.{zone} 60 A 10.1.1.1"], zone=zone))
        time.sleep(0.05)


timed("warm")
quiet = timed("quiet")
threading.Thread(target=dhcp, daemon=True).start()
busy = timed("busy")
verdict(busy < quiet + 6, f"alone {quiet:.1f} s, and beside the other {busy:.1f} s")
