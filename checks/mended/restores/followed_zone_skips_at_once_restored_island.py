"""Input: As moved_followed_zone_skips_serials, but Luna was restored and resumed once, before the zone was followed anywhere.
Fault: Mars skips the serials that the primary gave during the move, and loses its earlier history, with no order and no alarm.
Right: Mars has every serial. Failing that, the manual names the exception, which only the journal does.
Promises: B14, F1, F2; docs/guide/moving.md ("through each later serial, if the primary's IXFR reaches back that far").
Cause: Check.beginAsHandedOver gives up if suffixes.wasRestored(), which stays true for good. Missed by f5e0c4ac.
With --control, Luna was never restored.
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
if not CONTROL:
    do("luna", "backup luna.backup")
    restore("luna", "luna.backup")
    do("luna", "resume --all")
do("earth", f"primary add {ZONE} {PRIMARY}")
assert wait(lambda: serial(IPS["mars"], ZONE) == 1)


def change(number):
    edit(PRIMARY, ZONE, "add", f"h{number}", 300, "A", "192.0.2.1")


change(2)
notify("earth", ZONE, PRIMARY)
assert wait(lambda: serial(IPS["luna"], ZONE) == 2)
give("earth", {"luna": ["luna.", ZONE]})
assert wait(lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"))
for number in (3, 4, 5):
    change(number)
attempt("luna", f"publish {ZONE}")
print(do("luna", f"primary add {ZONE} {PRIMARY}").strip())
time.sleep(5)
print(alarms("earth"), attempt("earth", f"primary remove {ZONE} --drop"))
for number in (6,):
    change(number)
notify("luna", ZONE, PRIMARY)
wait(lambda: all(serial(IPS[name], ZONE) == 6 for name in IPS), 90)
steps = serials_after(IPS["mars"], ZONE, 1, keytext("mars"))
verdict(
    steps == [2, 3, 4, 5, 6],
    f"Mars's IXFR from serial 1 has {steps}, and the primary's {serials_after(PRIMARY, ZONE, 1)}; "
    f"{ {name: (serial(IPS[name], ZONE), alarms(name)) for name in IPS} }",
)
