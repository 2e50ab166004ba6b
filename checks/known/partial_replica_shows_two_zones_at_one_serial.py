"""KW14. Input: A shop has fetched www.ship.fleet. from the ship, at serial 1. The ship is removed with `site remove`. Headquarters, which holds fleet.,
adds a zone ship.fleet. of its own, from a new file with serial 1 and another address.
Fault: The shop's hosts get the other address for the same name, stamped with the same zone and serial as before. No alarm is raised.
Right: One serial of a zone stands for one set of records. The name misses until the zone has a later serial.
Promises: A4 ("has other records at the same serial, is withheld"), B11, A1.
Cause: SerialGuard.hasOtherRecords compares digests, and a partial replica has none, so an equal serial passes even from another origin.
With --control, headquarters' file has serial 2.
Run from the root of a checkout. Exits 1 while the fault is there."""
import glob
from known_rig import *

ZONE, NAME = "ship.fleet.", "www.ship.fleet."
federation({"hq": ({"hq.": "", "fleet.": ""}, "--suffix hq.,fleet.")})
add_site("ship", more=f"--suffix {ZONE}", start=False)
add_site("shop", more="--suffix shop.fleet.", start=False)
zone_file(ZONE, "www A 192.0.2.1", name=glob.glob("ship/zones/*")[0])
run("ship", "shop")
before = settled("shop", NAME, seconds=40)
assert before.values == ["192.0.2.1"], before

stop("ship")
do("hq", "site remove ship")
print(*attempt("hq", f"zone add {zone_file(ZONE, 'www A 192.0.2.2', 1 + CONTROL)}")[1:])
after = watch("shop", NAME, "A", lambda seen: seen.values == ["192.0.2.2"], 30)
verdict(
    after.serials != before.serials or after.values == before.values,
    f"{NAME} at the shop: first {before}, and then {after}; alarms: {alarms('shop')}",
)
