"""Input: As old_folder_lowers_restored_serial, but the island that was formed again by mistake has had
`backup --supersede` more often than the sound one.
Fault: The zone starts at serial 100000001, which is older than the backup's 2127010900, with no alarm about that.
Right: A sound backup is restored above its ceiling, whatever older serial the folder holds.
Promises: A3, A4, B12. 8704401b caused it, and 8058c345 missed it.
Cause: Leaps.isBeyondCeiling takes a higher `round` for proof that the folder has voided the backup. It is a bare counter, here of another life.
With --control, that island's backups are plain ones.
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
for _ in range(3):
    do("earth", "backup wrong.backup" + " --supersede" * (not CONTROL))
assert restore("earth", "earth.backup", keep_folder=True)
do("earth", "resume --all")
after = settled("earth", f"www.{ZONE}")
verdict(
    not is_older(after.serials[ZONE], before.serials[ZONE]),
    f"in the backup: {before}; after the restore: {after}; alarms: {alarms('earth')}",
)
