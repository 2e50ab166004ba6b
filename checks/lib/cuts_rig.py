"""known_rig, and a way to run islands at 0.5.0. With --old, all run at 0.5.0."""
import os
import sys

from releases_rig import release

if "RELEASED" not in os.environ:
    os.environ["RELEASED"] = release("185f5fcb")
    os.environ["BETWEEN"] = release("8884921d") + "/bin/interisland"
from known_rig import *
import fleet_rig
import known_rig

BETWEEN = os.environ["BETWEEN"]


def use(old):
    fleet_rig.II = known_rig.II = os.environ["RELEASED"] + "/bin/interisland" if old else II


def take_to_0_6(name):
    stop(name)
    NODES[name] = bg(f"{BETWEEN} node {name}/{name}-1.toml", f"{name}.log")
    assert wait(lambda: get(name, "/v1/status")["version"] == "0.6.0", 90)


def upgrade(name):
    stop(name)
    use(False)
    run(name)
    assert wait(
        lambda: get(name, "/v1/status")["version"].startswith("0.8")
        and "left_out" in get(name, "/v1/admin/resume"),
        90,
    )


use("--old" in sys.argv)
