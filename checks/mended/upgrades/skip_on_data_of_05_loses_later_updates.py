"""Input: A lone gateway of 0.5.0 acknowledges an update of one zone, and at once five of another. It is killed. The operator installs the
new package, orders `skip` for the first update's entry, and starts it. (A sound entry stands in for one that fails. An island that is
stuck at an entry cannot switch first, as the switch is a later entry.)
Fault: The five later updates are gone as well, and their zone's serial goes back. The new runbook says "later entries still apply",
and has dropped the warning that 0.5.0's had.
Right: `skip` is refused, or the later updates apply.
Promises: B13, U1, A3.
With --control, the data is written by the new program.
Run as root from the root of a checkout. Exits 1 while the fault is there."""
from packages_rig import *

package(NEW if CONTROL else OLD)
earth = Island(1, {"earth.": "", "farm.earth.": ""})
for attempt in range(
    5
):  # 0.5.0 notes what it has applied once a second, and then refuses the order
    package(NEW if CONTROL else OLD)
    earth.start(1)
    assert earth.well(1)
    for n in range(20):
        earth.update(1, "earth.", [f"warm{attempt}-{n}.earth. 300 IN A 192.0.2.9"])
    time.sleep(3 + random.random())
    position = earth.status(1)["cluster"]["applied"] + 1
    earth.update(1, "earth.", [f"bad{attempt}.earth. 300 IN A 192.0.2.66"])
    names = [f"host{attempt}-{n}.farm.earth." for n in range(5)]
    last = [
        earth.update(1, "farm.earth.", [f"{name} 300 IN A 192.0.2.1"])[1]["serials"]["farm.earth."]
        for name in names
    ][-1]
    earth.kill(1)
    package(NEW)
    said = sh(f"{NEW} skip earth/earth-1.toml {position}")
    print(said)
    if CONTROL or "has applied" not in said:
        break
earth.start(1)
assert wait(lambda: earth.status(1)["version"].startswith("0.8"), 60) and earth.well(1)
lost = sum(not ask(address(1), name).answer for name in names)
verdict(
    not lost,
    f"{lost} of 5 acknowledged updates in other entries are lost; their zone was at serial {last}, and is at {serial(address(1), 'farm.earth.')}",
)
