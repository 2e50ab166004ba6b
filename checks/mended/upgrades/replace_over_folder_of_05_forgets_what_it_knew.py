"""Input: Earth runs 0.5.0 and is backed up. Later, with its link down, it hides hr.earth. Its zone shop.earth. follows a primary
that goes from serial 5 to 50, and is then put back to 5. Earth is stopped, gets the new package, and is restored with `restore --replace` over its sound folder.
The runbook's steps follow: `resume --all`, a new record in hr.earth., and `adopt` at Mars. `restore` prints "Reading the serials in ...", and no warning.
Fault: (a) hr.earth. is published, and Mars reads it. (b) Hosts get serial 5 of shop.earth., after 50.
Right: runbooks.md, "Restore": "A followed zone is neither shown nor taken over below the folder's serial, until `rewind`. What the folder hid stays hidden";
"Resume": the patterns "of a replaced data folder come back unaided". No page, and no known issue, excepts a folder that has not switched.
Promises: G13, A3, B12.
Cause: Restoration.salvage returns the last 0.5's result as it is, whose `recollection` is null, and RestoreCommand passes over that in silence.
(By reading, moved suffixes are forgotten too, and a folder of 0.4 is not read at all.)
Mars goes to 0.6.0 before the restore. With --control, Earth runs the new package from the start. Run as root from the root of a checkout, with BIND. Exits 1 while the fault is there."""
import os

from releases_rig import release

if "OLD_RELEASE" not in os.environ:
    os.environ["OLD_RELEASE"] = release("185f5fcb")
    os.environ["BETWEEN"] = release("8884921d") + "/bin/interisland"
import fleet_rig
from known_rig import *

if not CONTROL:
    fleet_rig.II = os.environ["OLD_RELEASE"] + "/bin/interisland"
ZONE, PRIMARY, SERIAL = "shop.earth.", "127.0.9.1", 50
server = bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", 5)})
federation(
    {"earth": ({"earth.": "", "hr.earth.": ""}, ""), "mars": ({"mars.": ""}, "")},
    [("earth", "mars")],
)
do("mars", "subscribe earth. '*.earth.'")
do("earth", f"primary add {ZONE} {PRIMARY}")
assert settled("mars", "ns.hr.earth.").values
do("earth", "backup earth.backup")
cut("earth")
do("earth", "hide hr.earth.")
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
print("Earth runs", get("earth", "/v1/status")["version"])
server.kill()
server.wait()
sh(f"rm {ZONE}file.jnl")
bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", 5)})
if not CONTROL:
    stop("mars")
    fleet_rig.II = os.environ["BETWEEN"]
    run("mars")
    assert wait(lambda: get("mars", "/v1/status")["version"] == "0.6.0", 90)
fleet_rig.II = II
assert restore("earth", "earth.backup", keep_folder=True)
print(do("earth", "resume --all"))
update("earth", "hr.earth.", "salaries.hr.earth. 300 IN A 10.66.66.66")
after = settled("earth", f"www.{ZONE}", seconds=10)
mend("earth")
assert wait(lambda: "new-epoch" in alarms("mars"), 90)
do("mars", "adopt earth --accept-loss")
assert wait(lambda: look("mars", "ns.earth.").serials["earth."] > 1000, 60)
leak = watch("mars", "salaries.hr.earth.", "A", lambda seen: seen.values, 10)
verdict(
    not leak.values and not is_older(after.serials.get(ZONE), SERIAL),
    f"Mars, for a name of the hidden zone: {leak}; hosts had serial {SERIAL} of {ZONE}, and now get: {after}",
)
