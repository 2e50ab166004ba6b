"""Input: 0.3.0 forms Earth, which takes an update, is backed up, and is restored by 0.3.0. It is then upgraded, and reaches format 4.
The operator then loads the original zone file with a newer serial.
Fault: the load goes through with no --force, and deletes the update.
Right: it is refused, as after a restore by this version (docs/guide/administration.md, "as after a restore").
Cause: a restore by 0.3.0 leaves no RestoredSerials, so FiledVersions.row takes the restored zone for the one that came with `form`.
RELEASED in the environment names a built checkout of 0.3.0, by its full path. With --control this version does it all. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

import rig
from rig import *

if "--control" not in sys.argv:
    rig.II = shlex.quote(os.environ["RELEASED"] + "/bin/interisland")
node = one()
order("update --zone earth. --add 'laptop.earth. 300 IN A 10.0.0.1'")
assert ask(EARTH, "laptop.earth.").answer
order("backup earth.backup")
node.kill()
node.wait()
print(sh(f"{rig.II} restore earth.backup earth/earth-1.toml --replace"))
rig.II = II
assert start("earth", EARTH).up
assert wait(lambda: re.search(r'"format": ?4', order("status --json")), 60), order("status --json")
open("edited", "w").write(HEAD.format("earth.", 2027010701))
print(order("zone load edited"))
kept = bool(ask(EARTH, "laptop.earth.").answer)
verdict(kept, f"the update is still there: {kept}")
