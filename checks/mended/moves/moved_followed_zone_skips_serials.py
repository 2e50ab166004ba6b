"""Input: Earth follows depot.earth. at a BIND primary, and Mars holds it whole. The zone is moved to Luna as docs/guide/moving.md says for
a zone from a primary. Between the deed and Luna's `primary add`, the primary takes three updates. It keeps its whole journal. Nothing fails.
Fault: Luna begins with an AXFR of serial 5, and Mars takes that as a new copy. So Mars skips from 2 to 5, and loses its earlier history too,
with no order and no alarm. On a real link the gap is at least a light time, in which a busy zone always changes.
Right: Mars has every serial, as it has through a new address or key of the primary. Failing that, the manual says that such a move skips.
Promises: B14, F1, F2 ("serials are skipped only on an order"); docs/design/feeds.md, "Its subscribers skip no serial".
Cause: Check.catchUp does nothing for a first copy, so the new origin never asks for the IXFR from the version that the deed names.
With --control, the primary takes the three updates after Luna's order. With --away, Mars is cut off meanwhile, and skips Earth's serial 2 as well.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, PRIMARY = "depot.earth.", "127.0.9.1"
bind(PRIMARY, {ZONE: zone_file(ZONE, "gate A 192.0.2.7")})
federation(
    {
        "earth": ({"earth.": ""}, ""),
        "luna": ({"luna.": ""}, f"--replicate {ZONE}"),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
do("earth", f"primary add {ZONE} {PRIMARY}")
assert wait(lambda: serial(IPS["mars"], ZONE) == 1)


def change(number):
    edit(PRIMARY, ZONE, "add", f"h{number}", 300, "A", "192.0.2.1")


AWAY = "--away" in sys.argv
if AWAY:
    cut("mars")
change(2)
notify("earth", ZONE, PRIMARY)
assert wait(lambda: serial(IPS["luna"], ZONE) == 2)
give("earth", {"luna": ["luna.", ZONE]})
assert wait(lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"))
for number in (3, 4, 5) * (not CONTROL):
    change(number)
print(do("luna", f"primary add {ZONE} {PRIMARY}").strip())
time.sleep(5)
print(alarms("earth"), attempt("earth", f"primary remove {ZONE} --drop"))
for number in (3, 4, 5) * CONTROL + (6,):
    change(number)
notify("luna", ZONE, PRIMARY)
if AWAY:
    mend("mars")
wait(lambda: all(serial(IPS[name], ZONE) == 6 for name in IPS), 90)
steps = serials_after(IPS["mars"], ZONE, 1, keytext("mars"))
verdict(
    steps == [2, 3, 4, 5, 6],
    f"Mars's IXFR from serial 1 has {steps}, and the primary's {serials_after(PRIMARY, ZONE, 1)}; "
    f"{ {name: (serial(IPS[name], ZONE), alarms(name)) for name in IPS} }",
)
