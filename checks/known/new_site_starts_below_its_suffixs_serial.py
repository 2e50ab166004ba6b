"""Input: Headquarters holds fleet., and has had the zone shop.fleet. at serial 2027010100, for a shop with no gateway yet.
It removes that zone, and runs `site add shop --suffix shop.fleet.`. The site is started, and saves an update. No link fails.
Fault: The site's zone begins at serial 1, though the deed carries the last serial. Headquarters withholds it under
`older-serial`, so the names of the site miss there until an operator raises its serial or gives `rewind`.
Right: A zone whose suffix moves goes on from the last serial shown, and the site's names resolve at headquarters.
Promises: A4, B14, E1; docs/design/promises.md, P2 ("A zone comes back, or its suffix moves here").
Cause: Taking.await returns before OwnSerials.takeOver if the zone is already there and the papers have no digest for it,
and a site's first zone is always there before its papers.
With --control, headquarters never had the zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

ZONE = "shop.fleet."
federation({"hq": ({"hq.": "", "fleet.": ""}, "--suffix hq.,fleet.")})
if not CONTROL:
    do("hq", f"zone add {zone_file(ZONE, 'www A 192.0.2.1', 2027010100)}")
    assert look("hq", "www." + ZONE).serials == {ZONE: 2027010100}
    do("hq", f"zone remove {ZONE}")
add_site("shop", more=f"--suffix {ZONE}")
assert wait(lambda: not alarms("shop")), alarms("shop")
serial = update("shop", ZONE, f"www.{ZONE} 300 IN A 192.0.2.2")
seen = settled("hq", "www." + ZONE, seconds=30)
verdict(
    seen.values == ["192.0.2.2"],
    f"the site saved serial {serial}; at headquarters its name gets: {seen}, with the alarms {alarms('hq')}",
)
