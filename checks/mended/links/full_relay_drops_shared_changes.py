"""Input: Mars and Io hold `earth.` through one relay. Both are out of reach while Earth makes 30 large updates, and another program leaves the relay
100 MiB. Then the room is given back and both links return.
Fault: The relay has reported the packets that the two share as kept, and dropped them. Earth has let them go, so only the end-to-end timer sends them
again, a batch at a time, with the links idle between. The subscribers are still behind 60 s later, where 2.7 MB need 2 s.
Right: Both have the last serial within 60 s, as with --old=all (4e555b16f), where the packets stay with Earth.
Promises: L9 (more packets stay with their sender), N6, F1; the alarm's own words, "backlogs stay with their senders".
Cause: Link left out the addressees of a multicast packet, even all of them, and confirmed it.
--short leaves 200 MiB and makes 120 updates. --up never cuts the links. --control leaves the relay its room.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from disk_rig import *

SHORT, UP, BOTH = "--short" in sys.argv, "--up" in sys.argv, ("mars", "io")
build(
    {"earth": ({"earth.": ""}, "")}
    | {each: ({each + ".": ""}, "--replicate earth.") for each in BOTH},
    ["relay"],
    [(each, "relay", 20_000_000) for each in ("earth", *BOTH)],
    {"relay": 500},
)
assert timed("first copies", lambda: all(held(each, "earth.") for each in BOTH), 90)
time.sleep(2)
sent = meter("earth", "relay")
for each in () if UP else BOTH:
    cut(each)
if not CONTROL:
    leave("relay", 200 if SHORT else 100)
time.sleep(2)
for _ in range(30):
    newest = churn("earth", "earth.", 4 if SHORT else 1)
    time.sleep(0.7)
time.sleep(5)


def show():
    return say(
        f"of serial {newest} they have {[held(each, 'earth.') for each in BOTH]}; the relay holds {status('relay')['held_parcels']} packets; Earth has sent {sent()} bytes"
    )


show()
leave("relay")
for each in () if UP else BOTH:
    mend(each)
right = timed("both are current", lambda: all(held(each, "earth.") == newest for each in BOTH), 60)
show()
verdict(right, f"alarms at Earth: {kinds('earth')}")
