"""Input: Earth has been backed up, and has removed its published zone shop.earth. The operator gives `zone add` with a draft that is
marked as hidden, and whose serial is a date. That is above the zone's ceiling, so the order is refused. The operator
drops the idea, and adds the zone's old file again, which has no mark.
Expected: A refused order changes nothing, so the zone is published as before, and Mars answers its names.
Got: The refused order has hidden the zone for good. Mars gives NXDOMAIN for www.shop.earth.
Promise: O1 ("a bad one changes nothing").
Cause: ZoneRoutes.add calls hideNew, which commits a command of its own, before OwnZoneCommand.Install can be refused.
With --control, the refused draft has no mark.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

ZONE, NAME = "shop.earth.", "www.shop.earth."


def file(serial):
    return write_zone(D, ZONE, "www A 10.0.0.1", serial=serial)


both = Lab(
    {
        "earth": island("earth.", [write_zone(D, "earth."), file(1)], nodes=1),
        "mars": island("mars.", [], ["earth.", "*.earth."], nodes=1),
    },
    [contact("earth", "mars", 0.1)],
)
both.order("earth", "backup", "earth.backup")
both.order("earth", "zone", "remove", ZONE)
assert wait(lambda: not both.query("mars", NAME).answer, 30), "Mars keeps the removed zone"
(D / "draft.zone").write_text(
    "; interisland: hidden\n" * (not CONTROL) + open(file(2027010900)).read()
)
print(said := both.order("earth", "zone", "add", "draft.zone", ok=False))
assert run.code and "ceiling" in said, "the order was not refused"
print(both.order("earth", "zone", "add", file(1)))
answered = wait(lambda: both.query("mars", NAME).answer, 20)
verdict(answered, f"Mars gives {dns.rcode.to_text(both.query('mars', NAME).rcode())} for {NAME}")
