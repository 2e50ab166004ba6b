"""Input: A fleet at 0.5.0 has the sites ship.fleet. and shop.fleet. The ship has a local zone fleet., and has learnt of the sites below it.
The ship is upgraded while its link is down.
Fault: A name that the local zone lacks got NXDOMAIN before the upgrade, and gets SERVFAIL with a ticket until the link is back.
Right: Its names miss only "until the link has brought news" of the sites (docs/guide/fleet.md), which it had.
Promises: B15, A6. The fix of new_local_zone_denies_unknown_site caused it.
Cause: UnknownCuts.mayHide wants `*.fleet.` among the answered names. 0.5.0 only watched that pattern, and nothing converts that.
With --control, the link fails only after the upgrade. Headquarters goes only to 0.6.0 in both.
Run from the root of a checkout. Exits 1 while the fault is there."""
from cuts_rig import *

use(True)
federation({"hq": ({"hq.": ""}, "")})
add_site("ship", more="--suffix ship.fleet.", start=False)
add_site("shop", more="--suffix shop.fleet.", start=False)
run("ship", "shop")
update("shop", "shop.fleet.", "www.shop.fleet. 300 IN A 192.0.2.1")
do("ship", f"zone add {zone_file('fleet.', 'printer A 10.0.0.9')} --local")
assert (
    wait(lambda: look("ship", "www.shop.fleet.").values)
    and look("ship", "typo.fleet.").kind == "NXDOMAIN"
)
if not CONTROL:
    cut("ship")
take_to_0_6("hq")
upgrade("ship")
if CONTROL:
    settled("ship", "other.fleet.", seconds=30)
    cut("ship")
during = settled("ship", "typo.fleet.", seconds=10)
assert look("ship", "printer.fleet.").values
mend("ship")
verdict(
    during.kind == "NXDOMAIN",
    f"typo.fleet. in the outage: {during}; with the link back: {settled('ship', 'typo.fleet.', seconds=50)}",
)
