"""Input: Earth numbers shop.earth. and is backed up. The zone then follows BIND, up to serial 50. Both machines fail, and BIND comes back
from its own backup, at serial 10. Earth is restored with `--replace`, and the operator repeats `primary add` before `resume`, as the runbook says.
Fault: Earth takes serial 10, raised by the restore's leap, though its folder had 50. It denies a name of serial 50 as fresh, with no alarm.
Right: "A followed zone is neither shown nor taken over below the folder's serial, until `rewind`" (docs/guide/runbooks.md), under `primary-behind`.
The manual shifts only a primary that "is behind only by that leap".
Promises: X1 ("takes no ... older serial"). Caused by 624365d5; before it the primary was refused.
Cause: Check.adopt asks needsShift first, which ignores `followedTo`. FollowedZones.objection then compares the shifted serial with the unshifted `followedTo`.
With --control, the backup is taken after `primary add`, so there is no leap.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME, PRIMARY = "shop.earth.", "new.shop.earth.", "127.0.9.1"
server = bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", 49)})
federation({"earth": ({"earth.": "", ZONE: "www A 192.0.2.2"}, "")})
if not CONTROL:
    do("earth", "backup earth.backup")
do("earth", f"primary add {ZONE} {PRIMARY}")
if CONTROL:
    do("earth", "backup earth.backup")
edit(PRIMARY, ZONE, "add", "new", 300, "A", "192.0.2.3")
notify("earth", ZONE, PRIMARY)
assert wait(lambda: look("earth", NAME).values)
before = look("earth", NAME)
server.kill()
server.wait()
bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", 10, "old.zone")})
assert restore("earth", "earth.backup", keep_folder=True)
print(*attempt("earth", f"primary add {ZONE} {PRIMARY}"))
do("earth", "resume --all")
after = watch("earth", NAME, "A", lambda seen: seen.kind == "NXDOMAIN", 10)
verdict(
    after.kind != "NXDOMAIN", f"{NAME} before: {before}; after: {after}; alarms: {alarms('earth')}"
)
