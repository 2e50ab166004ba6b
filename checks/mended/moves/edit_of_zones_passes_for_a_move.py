"""Input: A stopped gateway's `zones = ["z"]` is edited to ["v2/z"], a new folder with one more zone. The old folder is deleted.
Fault: The new zone is not served, and no alarm says that the edit is ignored.
Right: `config-ignored` is raised. Promise: H5; docs/reference/configuration.md.
Cause: ZoneEdits.hasMoved takes any path with the same last part for a move, even if the site has stayed where it was.
With --control the old folder is kept. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json
import urllib.request


def status():
    request = urllib.request.Request(
        f"http://{EARTH}:8053/v1/status",
        headers={"Authorization": "Bearer " + open("earth/operator.token").read().strip()},
    )
    return json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5)
    )


node = one()
assert wait(lambda: status()["health"] == "ok")
node.terminate()
node.wait()
shutil.copytree("earth/z", "earth/v2/z")
open("earth/v2/z/new.earth.zone", "w").write(HEAD.format("new.earth.", 1))
if "--control" not in sys.argv:
    shutil.rmtree("earth/z")
must("""sed -i 's|"z"|"v2/z"|' earth/earth-1.toml""")
assert start("earth", EARTH).up
raised = wait(lambda: "config-ignored" in [alarm["kind"] for alarm in status()["alarms"]], 15)
verdict(raised, f"alarm: {raised}; new.earth.: {serial(EARTH, 'new.earth.')}")
