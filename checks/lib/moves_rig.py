"""fleet_rig, with moves, planned blackouts, rebuilding, and islands at 0.5.0. With --old, all run at 0.5.0."""
import glob
import os
import sys

from releases_rig import release

if "RELEASED" not in os.environ:
    os.environ["RELEASED"] = release("185f5fcb")
    os.environ["BETWEEN"] = release("8884921d") + "/bin/interisland"
from fleet_rig import *
import fleet_rig

BETWEEN = os.environ["BETWEEN"]


def use(old):
    fleet_rig.II = os.environ["RELEASED"] + "/bin/interisland" if old else II


use("--old" in sys.argv)
PLAN = {}


def blackout(island, seconds):
    """Each island's plan has that island's contacts begin in so many seconds."""
    PLAN or PLAN.update(get(next(iter(NODES)), "/v1/admin/federation"))
    start = {"start_ms": int((time.time() + seconds) * 1000)}
    contacts = [
        each | start if island in (each["from"], each["to"]) else each for each in PLAN["contacts"]
    ]
    for name in NODES:
        reply = get(
            name, "/v1/admin/plan?local=true", json.dumps(PLAN | {"contacts": contacts}).encode()
        )
        assert "error" not in reply, reply
    time.sleep(2)


def move(giver, taker, suffix, *zones):
    give(next(iter(NODES)), {giver: [giver + "."], taker: [taker + ".", suffix]})
    assert wait(
        lambda: "zone-moved" in alarms(giver) and "zone-awaited" in alarms(taker)
    ), "the suffix did not move"
    for zone in zones or [suffix]:
        open("moved.zone", "w").write(do(giver, f"zone export {zone}"))
        do(taker, "zone add moved.zone")
    assert wait(lambda: "zone-moved" not in alarms(giver)), "the move did not end"


def rebuild(name, files):
    """Loses the island's disk, and follows "Rebuild from nothing" with these zone files, up to `resume`."""
    stop(name)
    config = open(f"{name}/{name}-1.toml").read()
    shutil.rmtree(os.path.join(name, re.search(r'^data\w* = "(.*)"', config, re.M)[1]))
    for zone, text in files.items():
        for folder in {os.path.dirname(each) for each in glob.glob(f"{name}/*/*zone")}:
            open(f"{folder}/{zone}zone", "w").write(text)
    must(f"{fleet_rig.II} form {name}/{name}-1.toml --rebuilt")
    run(name)


def history(name, zone):
    return get(name, f"/v1/admin/history?zone={zone}&limit=200").get("changes", [])
