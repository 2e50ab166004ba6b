"""Input: Before a restore, the operator keeps a lone gateway's stopped folder with `cp -al` (as rsnapshot does). `restore --replace` and
  `resume` follow, and five updates are acknowledged. Later the kept copy is put back, and the gateway is started. Nobody gives `vouch`.
Fault: The copy is trusted. Hosts get an older serial, and the acknowledged updates are denied, with no alarm. 4e555b16f raises `untrusted-folder`.
Right: `untrusted-folder`.
Promises: N4, B12, B13.
Cause (by reading): Only Stamp.deleteAllBut ends a hallmark. Replacement moves `stamps/` to `set-aside/` as it is, so the shared inode keeps its room.
With --control the copy is made with `cp -a`.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

federation({"earth": ({"earth.": ""}, "")})
do("earth", "backup earth.backup")
stop("earth")
must(f"cp {'-a' if CONTROL else '-al'} earth/data kept")
must(f"{II} restore earth.backup earth/earth-1.toml --replace >/dev/null 2>&1")
run("earth")
do("earth", "resume --all")
shown = [update("earth", "earth.", f"h{k}.earth. 300 IN A 192.0.2.1") for k in range(5)][-1]
time.sleep(2)
stop("earth")
must("rm -r earth/data; mv kept earth/data")
NODES["earth"] = bg(f"{II} node earth/earth-1.toml", "earth.log")
assert wait(lambda: look("earth", "ns.earth.").values or "untrusted-folder" in alarms("earth")), sh(
    "tail earth.log"
)
seen = look("earth", "h0.earth.")
verdict(
    seen.kind != "NXDOMAIN",
    f"hosts had serial {shown}; a saved name now gets {seen}, under the alarms {alarms('earth')}",
)
