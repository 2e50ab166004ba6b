"""Input: An update gives one name 70 TXT records of 1 kB. Then `secondary add` names a BIND secondary of the zone, and
another update adds www.earth.
Fault: BIND fails every transfer with "ran out of space", and denies www.earth.
Right: The set is refused, or the secondary follows.
Promises: U8, X5.
Cause: LargeSets is asked only while a zone has a secondary, and only at its origin.
With --control the set has 50 records.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from clients_rig import *

BIND = "127.0.2.1"
one()
algorithm, name, secret = keytext().split(":")
named(
    BIND,
    f'key "{name}" {{ algorithm {algorithm}; secret "{secret}"; }};\nzone "earth." {{ type secondary; primaries {{ {EARTH} key "{name}"; }}; }};',
)
assert wait(lambda: serial(BIND, "earth.") == 1)
records = [
    f"keys.earth. 300 IN TXT {n} " + " ".join(["a" * 250] * 4)
    for n in range(50 if "--control" in sys.argv else 70)
]
open("edits", "w").write(json.dumps({"zone": "earth.", "add": records}) + "\n")
print(order("update - <edits"))
order(f"secondary add {BIND}:53 earth.")
order("update --zone earth. --add 'www.earth. 300 IN A 10.0.0.1'")
assert addresses(EARTH, "www.earth.")
follows = wait(lambda: addresses(BIND, "www.earth."), 20)
verdict(
    follows,
    f"the gateway is at serial {serial(EARTH, 'earth.')}, and BIND at {serial(BIND, 'earth.')}. "
    + sh("grep -o 'failed while.*' named.log | tail -1"),
)
