"""KC23. Input: Mars once had a local zone depot.earth., and removed it. Earth's zone of that name later moves to Mars by the guide, and then moves back unchanged.
Fault: At Mars the zone's names miss, with the link up, under `older-serial`, though serial and records are the very ones that Mars showed.
That lasts until the zone's next update, which may never come.
Right: Mars answers the zone's names within a few round trips of the move's end.
Promises: A4, O4, B6, B17.
Cause: SerialGuard.hasOtherRecords takes any own zone that was last shown at an apex that ever had a local zone for that local zone.
With --control, Mars never had the local zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME = "depot.earth.", "gate.depot.earth."
federation({"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "")}, [("earth", "mars")])
if not CONTROL:
    do("mars", f"zone add {zone_file(ZONE, 'gate A 10.0.0.1')} --local")
    do("mars", f"zone remove {ZONE}")
    attempt("mars", f"publish {ZONE}")
do("earth", f"zone add {zone_file(ZONE, 'gate A 192.0.2.7', 100)}")


def move(old, new, suffixes):
    give("earth", {"mars": suffixes})
    assert wait(
        lambda: "zone-moved" in alarms(old) and "zone-awaited" in alarms(new), 60
    ), "the move did not begin"
    open("depot.zone", "w").write(do(old, f"zone export {ZONE}"))
    print(do(new, "zone add depot.zone").strip())
    assert wait(lambda: "zone-moved" not in alarms(old), 60), "the move did not end"


move("earth", "mars", ["mars.", ZONE])
before = look("mars", NAME)
assert before.values == ["192.0.2.7"], before
move("mars", "earth", ["mars."])
assert look("earth", NAME).values == before.values
after = settled("mars", NAME, seconds=30)
verdict(
    after.values == before.values,
    f"{NAME} at Mars: while it held the zone {before}; once it had handed it back {after}; alarms: {alarms('mars')}",
)
