"""Input: farm.earth. is founded at serial 1, jumps to a date, and is restored once, each as the manual says. It is then at about 2127010900,
and has a sound backup. The disk is lost, and the island is formed again by mistake. The operator takes the runbook's first way on,
`restore --replace` of that backup, and resumes.
Fault: The zone starts at serial 100000001, which is older than the backup's own. Hosts get it with no alarm. 0.5.0 starts above the ceiling.
Right: A sound backup is restored above its ceiling, whatever older serial the folder holds.
Promises: A3, A4, B12. 8704401b caused it.
Cause: Leaps.serialPast compares the folder's serial with the floor on the circle. One that is over 2^31 behind the floor counts as ahead,
though it is older than the backup's, and Leaps.renew takes the result as the operator's `--serial`.
With --control, the wrong folder is deleted first.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE, DATE = "farm.earth.", 2027010800
federation({"earth": ({"earth.": "", ZONE: "www A 192.0.2.1"}, "")})
do("earth", f"zone load {zone_file(ZONE, 'www A 192.0.2.2', DATE)}")
do("earth", "backup earth.backup")
restore("earth", "earth.backup")
do("earth", "resume --all")
do("earth", "backup earth.backup --supersede")
before = look("earth", f"www.{ZONE}")

stop("earth")
shutil.rmtree("earth/data")
os.remove("earth/earth-1.epoch")  # it was on the lost disk too
must(f"{II} form earth/earth-1.toml --new")
run("earth")
assert restore("earth", "earth.backup", keep_folder=not CONTROL)
do("earth", "resume --all")
after = settled("earth", f"www.{ZONE}")
verdict(
    not is_older(after.serials[ZONE], before.serials[ZONE]),
    f"in the backup: {before}; after the restore: {after}; alarms: {alarms('earth')}",
)
