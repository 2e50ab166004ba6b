"""Input: Mars has preloaded the outside name time.example., whose real address never changes. Earth overrides it for its own hosts. Earth's
  resolver asks the gateways about that name, and so has the override in its cache. Earth removes the override, and the contact ends
  before that cache has expired.
Fault: Earth withdraws the real address and tells Mars, whose hosts get SERVFAIL, with no ticket, for the whole outage.
Right: Mars keeps the real address, stale at worst, as with 4e555b16f (--old). "No other island hears of" an override (docs/reference/dns.md).
Promises: B19, PN1, B1.
Cause: OverrideFilter.judge takes every echo after the override's end for a CONTRADICTION, witnessed or not, and undisputed() drops the type.
With --control the resolver never has the override. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import os
from hubs_rig import *

if "--old" in sys.argv:
    PROGRAMS.update(
        dict.fromkeys(
            ["earth", "mars"],
            os.path.expanduser("~/.cache/interisland/releases/4e555b16f/bin/interisland"),
        )
    )
NAME, REAL, OURS = "time.example.", "192.0.2.1", "10.4.0.123"
records = {(NAME, "A"): REAL}
islands(
    {"earth": ({"earth.": ""}, "--suffix earth.,."), "mars": ({"mars.": ""}, "")},
    [("earth", "mars", 0.05)],
)
do("earth", f"resolver add . {resolver(records)} --min-ttl 2 --types A")
assert has("mars", NAME, REAL, 60)
open("names.txt", "w").write(NAME + "\n")
do("mars", "preload names.txt --wait 20")
do("earth", f"override set {NAME} 'A {OURS}'")
if not CONTROL:
    records[NAME, "A"] = OURS
time.sleep(8)
assert look("mars", NAME).values == [REAL], look("mars", NAME)
do("earth", f"override remove {NAME}")
wait(lambda: look("earth", NAME) and look("mars", NAME).values != [REAL], 40)
link_down("earth", "mars")
records[NAME, "A"] = REAL
time.sleep(8)
verdict(
    look("mars", NAME).values == [REAL],
    f"in the outage Mars gives {look('mars', NAME)}, and Earth {look('earth', NAME)}",
)
