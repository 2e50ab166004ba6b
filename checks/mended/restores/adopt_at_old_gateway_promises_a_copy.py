"""Input: a site is restored from a backup, so its headquarters has the only copy of an acknowledged update. That gateway still runs
0.5.0, and the operator's command is the new one, as on an operator's machine that was upgraded first, or before the gateway's
restart. The operator gives `adopt`. With --control the gateway is upgraded first.
Fault: `adopt` and its --dry-run say "Adopting keeps a copy of each of these zones, which `interisland discarded list` shows", in
place of 0.5's advice to export first. No copy is kept, and the update is gone for good.
Right: the command promises no copy there. At a gateway that runs the package's own 0.5.1, it rightly does not.
Promises: R7, R21, B13; the changelog's "`adopt` keeps what it replaces".
Cause: AdoptCommand knows such a gateway by the missing `listed`, but describeLoss prints that sentence all the same."""
from mixed_fleet_rig import *

AT_OLD.add("hq")
AT_BETWEEN.add("ship")
federation({"hq": ({"hq.": ""}, "")})
add_site("ship", more="--suffix ship.fleet.")
do("hq", "subscribe '*.fleet.'")
do("ship", "backup ship.backup")
assert wait(lambda: attempt("hq", "zone export ship.fleet.")[0] == 0)
update("ship", "ship.fleet.", "saved.ship.fleet. 60 IN A 192.0.2.7")
assert wait(lambda: "saved" in do("hq", "zone export ship.fleet."))
offline("ship", "restore ship.backup CONFIG --replace")
do("ship", "resume --all")
assert wait(lambda: "new-epoch" in alarms("hq"), 60)

if CONTROL:
    upgrade("hq")
AT_OLD.clear()
listed = do("hq", "adopt ship --dry-run")
print(listed)
do("hq", "adopt ship --accept-loss")
assert wait(lambda: look("hq", "saved.ship.fleet.").kind == "NXDOMAIN", 60)
if not CONTROL:
    upgrade("hq")
kept = do("hq", "discarded list")
found = any(
    "saved" in do("hq", f"discarded export {each}")
    for each in re.findall(r"^[0-9a-f]{16}", kept, re.M)
)
verdict(
    found or "keeps a copy" not in listed,
    f"the saved update is {'kept' if found else 'gone'}; `discarded list`: {kept.strip()}",
)
