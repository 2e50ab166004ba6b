"""Input: Earth numbers shop.earth. and is backed up. The zone then follows a primary, which later goes over to dates as serials.
Earth is restored with `--replace`. As the runbook says, the operator repeats `primary add` and resumes. The primary is up and unchanged.
Fault: The zone misses under `primary-behind` until `rewind`, though the primary has the newest serial that any host saw. 0.5.0 follows it unaided.
Right: The zone is followed and answers.
Promises: A6, B15. 8704401b caused it, and took `--replace` out of checks/mended/restores/restore_before_primary_add_lowers_serial.py.
Cause: ReplacedSerials leaps 100 million past a serial that was the primary's.
With --control, the folder is deleted first.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, PRIMARY, DATE = "shop.earth.", "127.0.9.1", 2027010500
bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", 5)})
federation({"earth": ({"earth.": "", ZONE: "www A 192.0.2.1"}, "")})
do("earth", "backup earth.backup")
do("earth", f"primary add {ZONE} {PRIMARY}")
edit(
    PRIMARY, ZONE, "add", "@", 300, "SOA", f"ns.invalid. admin.invalid. {DATE} 3600 600 2419200 300"
)
notify("earth", ZONE, PRIMARY)
assert wait(lambda: look("earth", f"www.{ZONE}").serials == {ZONE: DATE})

assert restore("earth", "earth.backup", keep_folder=not CONTROL)
print(*attempt("earth", f"primary add {ZONE} {PRIMARY}"))
do("earth", "resume --all")
after = settled("earth", f"www.{ZONE}", seconds=20)
verdict(after.serials == {ZONE: DATE}, f"20 s after `resume`: {after}; alarms: {alarms('earth')}")
