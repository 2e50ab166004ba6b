"""Input: BIND is a secondary of earth., with its default limits. An update gives one name 70 TXT records of 1 kB, and a
later one adds www.earth.
Fault: the gateway takes the set, which is over 64 KiB. BIND fails every IXFR and AXFR with "ran out of space", so it never
gets another change of the zone, and denies www.earth. The manual warns only of BIND's limit of 100 records.
Right: the update is refused, or the secondary follows.
Promises: U8 (an origin takes only what BIND, Knot and NSD all accept), X5.
Cause: Admission and ZoneRules bound a record (64,000 bytes) and a name (16 MiB), but not a set.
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
order(f"secondary add {BIND}:53 earth.")
records = [
    f"keys.earth. 300 IN TXT {n} " + " ".join(["a" * 250] * 4)
    for n in range(50 if "--control" in sys.argv else 70)
]
open("edits", "w").write(json.dumps({"zone": "earth.", "add": records}) + "\n")
print(order("update - <edits"))
order("update --zone earth. --add 'www.earth. 300 IN A 10.0.0.1'")
assert addresses(EARTH, "www.earth.")
follows = wait(lambda: addresses(BIND, "www.earth."), 20)
verdict(
    follows,
    f"the gateway is at serial {serial(EARTH, 'earth.')}, and BIND at {serial(BIND, 'earth.')}. "
    + sh("grep -o 'failed while.*' named.log | tail -1"),
)
