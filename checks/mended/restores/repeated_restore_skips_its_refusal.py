"""Input: An island of three loses its first gateway's disk. A void backup is restored there, and then with `--replace --epoch N` on each
other machine. Those refuse, since their folders have later serials. The same command is run once more, as a script that retries would.
Fault: The second run succeeds with no word of the folder, and hosts get about serial 100000000 after 2027010800.
Right: It refuses again. "No zone then starts below the serial that the folder has" (docs/guide/runbooks.md).
Promises: A3, B12. 8704401b missed it.
Cause: StoppedNode.restore notes the epoch before ReplacedSerials.pass refuses. RestoreCommand.heldSerials then calls the run `repeated`,
and skips the folder, which is still the old one.
With --control, the refused command is not repeated.
Run from the root of a checkout. Exits 1 while the fault is there."""
import re
import shutil
from recovery_rig import *

DATE, NODES = 2027010800, ["earth-1", "earth-2", "earth-3"]
earth = Lab({"earth": island("earth.", [write_zone(D, "earth.")], nodes=3)})
earth.order("earth", "backup", "void.backup")
earth.order("earth", "backup", "later.backup", "--supersede", "--serial", f"earth.={DATE}")
(D / "new.zone").write_text(rig.HEAD.format("earth.", DATE))
earth.order("earth", "zone", "load", "new.zone")
assert earth.at("earth", "earth.") == DATE
time.sleep(1)
earth.stop(*NODES)
shutil.rmtree(earth.folder / "earth-1/data")
epoch = re.search(
    r"--epoch (\d+)", run("restore", "void.backup", earth.config("earth-1"), "--replace")
)[1]
for node in NODES[1:]:
    for _ in range(1 if CONTROL else 2):
        said = run(
            "restore", "void.backup", earth.config(node), "--replace", "--epoch", epoch, ok=False
        )
        print(node, "exit", run.code, said.splitlines()[-1])
    if run.code:
        verdict(True, "`restore` refused")
earth.start(*NODES)
earth.order("earth", "resume", "--all")
after = earth.at("earth", "earth.")
verdict(after >= DATE, f"hosts had serial {DATE}, and {after} after the restore")
