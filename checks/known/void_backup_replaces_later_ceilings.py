"""KW15. Input: Earth is backed up. A later `backup --supersede --serial` makes room for a date as farm.earth.'s serial, and that file is loaded.
The first backup is then restored with `--replace`, over the sound data folder that has the later ceilings, and resumed.
Fault: `restore` sets that folder aside unread and gives no warning. The zone is served at about serial 100000000 after 2027010800.
Right: `restore` refuses the void backup without the operator's word, or starts above the folder's serials, or the zone misses.
Promises: A3, B12. The limits page excuses it as something that no gateway can know, which does not hold while the folder is there.
Cause: StoppedNode.restore works out the ceilings from the backup alone.
With --control, the later backup is restored.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE, SERIAL = "farm.earth.", 2027010800
federation({"earth": ({"earth.": "", ZONE: "www A 192.0.2.1"}, "")})
do("earth", "backup first.backup")
do("earth", f"backup second.backup --supersede --serial {ZONE}={SERIAL}")
do("earth", f"zone load {zone_file(ZONE, 'www A 192.0.2.2', SERIAL)}")
before = look("earth", f"www.{ZONE}")
assert before.serials == {ZONE: SERIAL}, before

if restore("earth", "second.backup" if CONTROL else "first.backup", keep_folder=True) is None:
    verdict(not CONTROL, "`restore` refused the backup")
attempt("earth", "resume --all")


def went_back(seen):
    return is_older(seen.serials.get(ZONE), SERIAL)


after = watch("earth", f"www.{ZONE}", "A", went_back, 5)
verdict(
    not went_back(after),
    f"before the restore: {before}; after it: {after}; alarms: {alarms('earth')}",
)
