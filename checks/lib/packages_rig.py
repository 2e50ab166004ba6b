"""core_rig's island, with gateways that may run the released 0.5.0."""
import os
import sys

from releases_rig import release

# These may have to be built, and the rig has no network.
if "OLD_RELEASE" not in os.environ:
    os.environ["OLD_RELEASE"] = release("185f5fcb")
import core_rig
import rig
from core_rig import *

CONTROL = "--control" in sys.argv
NEW, OLD = II, os.environ["OLD_RELEASE"] + "/bin/interisland"


def package(program):
    """What is started or ordered from now on is of this package."""
    rig.II = core_rig.II = program


def show(island):
    return {
        i: (island.status(i).get("version"), serial(address(i), "earth."), island.alarms(i))
        for i in sorted(island.processes)
    }
