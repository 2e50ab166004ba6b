"""Input: Earth, at 0.5.0, has the zone in-addr.arpa., with a PTR at *.1.0.0.127.in-addr.arpa. Earth is upgraded, and then a zone is added.
Fault: Each log entry that makes a zone list throws NullPointerException, and is skipped.
Right: Earth goes on as before.
Promises: data of 0.5.0 opens whole; B14, F1. The fix of arpa_zones_private_names_are_denied (70279996) caused it.
Cause: PrivateNames.among maps a wildcard to its parent after its filter, and then requires LocalZones.denying(parent), which is null for the loopback names.
With --control, the name is *.2.0.0.127.in-addr.arpa. With --update, Earth begins at this version, and an update brings the record.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

ZONE, UPDATE = "in-addr.arpa.", "--update" in sys.argv
RECORD = f"*.{2 if CONTROL else 1}.0.0.127.{ZONE} 300 IN PTR localhost."
use(not UPDATE)
federation({"earth": ({"earth.": "", ZONE: "" if UPDATE else RECORD}, f"--suffix earth.,{ZONE}")})
if UPDATE:
    print(get("earth", "/v1/updates", json.dumps({"zone": ZONE, "add": [RECORD]}).encode()))
else:
    stop("earth")
    use(False)
    NODES["earth"] = bg(f"{fleet_rig.II} node earth/earth-1.toml", "earth.log")
    print("switched:", wait(lambda: "left_out" in get("earth", "/v1/admin/resume"), 80))
time.sleep(10)
added = attempt("earth", "zone add " + zone_file("new.earth."))
print(added, [serial(IPS["earth"], "earth.") for _ in range(10) if not time.sleep(0.5)])
failed = open("earth.log").read().count("ERROR FailedEntries")
print(sh("tail -8 earth.log | cut -c1-250"))
verdict(
    added[0] == 0 and not failed,
    f"zone add exits {added[0]}; {failed} log entries failed; alarms: {alarms('earth')}",
)
