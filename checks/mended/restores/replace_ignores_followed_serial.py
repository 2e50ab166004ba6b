"""Input: shop.earth. follows a primary at serial 5, and Earth is backed up. The primary goes over to dates as serials.
Earth is restored with `--replace`, and the operator takes the zone over with `primary remove` before `resume`.
Fault: Hosts get about serial 100000000 after 2027010500, though the backup is not void and `restore` has read the later serial.
Right: "No zone then starts below the serial that the folder has" (docs/guide/runbooks.md), or the order is refused until `rewind`.
Either way the zone answers after `resume`, since its primary runs.
Promises: A3, B12. 8704401b missed it. Its journal excepts followed zones, but the manual does not.
Cause: Leaps.serialPast passes over a followed zone, and Leaps.restore sets `unbounded` from the backup's serial alone.
With --control, the primary goes on to 5000.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, PRIMARY, SERIAL = "shop.earth.", "127.0.9.1", 5000 if CONTROL else 2027010500
bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", 5)})
federation({"earth": ({"earth.": ""}, "")})
do("earth", f"primary add {ZONE} {PRIMARY}")
do("earth", "backup earth.backup")
edit(
    PRIMARY,
    ZONE,
    "add",
    "@",
    300,
    "SOA",
    f"ns.invalid. admin.invalid. {SERIAL} 3600 600 2419200 300",
)
notify("earth", ZONE, PRIMARY)
assert wait(lambda: look("earth", f"www.{ZONE}").serials == {ZONE: SERIAL})
assert restore("earth", "earth.backup", keep_folder=True)
print(*attempt("earth", f"primary remove {ZONE}"))
do("earth", "resume --all")
after = settled("earth", f"www.{ZONE}", seconds=30)
verdict(
    after.values == ["192.0.2.2"] and not is_older(after.serials[ZONE], SERIAL),
    f"hosts had serial {SERIAL}; after the restore: {after}",
)
