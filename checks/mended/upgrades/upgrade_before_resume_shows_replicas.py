"""Input: Mars runs 0.5.0, holds earth. whole, and is restored. Before `resume`, its link goes down and it gets the new package.
Fault: It goes on showing the replica, though its alarm now says that it serves none. Only the replica's next change would bar it.
Right: Once the island has switched, the replica's names miss until `resume`, as after a restore by this version.
Promises: B12; runbooks.md, "Resume".
Cause: SerialGuard judged the replicas only when the wait changed, and 0.5 bars none for that wait.
Run as root from the root of a checkout. Exits 1 while the fault is there."""
import os

from releases_rig import release

if "OLD_RELEASE" not in os.environ:
    os.environ["OLD_RELEASE"] = release("185f5fcb")
import fleet_rig
from known_rig import *

NEW = fleet_rig.II
fleet_rig.II = os.environ["OLD_RELEASE"] + "/bin/interisland"
federation(
    {"earth": ({"earth.": "www A 192.0.2.1"}, ""), "mars": ({"mars.": ""}, "--replicate earth.")},
    [("earth", "mars")],
)
assert settled("mars", "www.earth.").values
do("mars", "backup mars.backup")
stop("mars")
must(f"rm -r mars/data && {fleet_rig.II} restore mars.backup mars/mars-1.toml")
run("mars")
assert wait(lambda: look("mars", "www.earth.").values, 90), "0.5 does not show the replica"
cut("mars")
stop("mars")
fleet_rig.II = NEW
run("mars")
version = sh(f"{NEW} --version").split()[-1]
assert wait(lambda: get("mars", "/v1/status")["version"] == version, 90), "Mars has not switched"
time.sleep(5)
waiting = look("mars", "www.earth.")
assert "awaits-resume" in alarms("mars")
do("mars", "resume --all --no-wait")
resumed = settled("mars", "www.earth.")
verdict(not waiting.values and resumed.values, f"before `resume`: {waiting}; after it: {resumed}")
