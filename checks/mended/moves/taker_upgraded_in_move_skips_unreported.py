"""Input: Luna runs 4e555b16f and was once restored, so depot.earth. arrives there closed. Luna adds the export and acknowledges two updates.
  It is upgraded, acknowledges two more, and the suffix is opened. Mars subscribes and runs this checkout. No link fails.
Fault: Mars skips serials by a full copy, with no order, and raises neither `zone-stopped` nor `serials-skipped`.
Right: Mars has every serial, as Luna still has that history.
Promises: B14, F1, P4 of promises.md ("Any other such copy is refused, or reported").
Cause: 0.7 noted no UnopenedZones.Start, so followers start at the version of the switch. It wrote no Breaks row either, and no row means "an order".
With --control Luna is upgraded before its first update.
Run from the root of a checkout. Exits 1 while the fault is there."""
import os
import subprocess

if "OLD_RELEASE" not in os.environ:
    os.environ["OLD_RELEASE"] = (
        subprocess.check_output(["bin/release", "4e555b16f"], text=True).strip()
        + "/bin/interisland"
    )
from hubs_rig import *

ZONE = "depot.earth."
PROGRAMS["luna"] = os.environ["OLD_RELEASE"]
islands(
    {
        "earth": ({"earth.": "", ZONE: ""}, ""),
        "luna": ({"luna.": ""}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "luna", 0.05), ("earth", "mars", 0.05), ("luna", "mars", 0.05)],
)


def history():
    return [
        each["serial"]
        for each in get("mars", f"/v1/admin/history?zone={ZONE}&limit=200")["changes"]
    ]


def change(times):
    return [
        update("luna", ZONE, f"h{time.monotonic_ns()}.{ZONE} 300 IN A 192.0.2.1")
        for _ in range(times)
    ]


assert wait(lambda: history() == [], 90), "Mars has no copy"
do("luna", "backup luna.backup")
stop("luna")
shutil.rmtree("luna/data")
sh(f"{PROGRAMS['luna']} restore luna.backup luna/luna-1.toml")
launch("luna")
do("luna", "resume --all")
time.sleep(5)
give("earth", {"luna": ["luna.", ZONE]})
assert wait(
    lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna"), 60
), "the suffix did not move"
open("moved.zone", "w").write(do("earth", f"zone export {ZONE}"))
do("luna", "zone add moved.zone")
shown = change(0 if CONTROL else 2)
stop("luna")
PROGRAMS.clear()
launch("luna")
assert wait(lambda: "0.7" not in status("luna")["version"], 90), "no switch"
time.sleep(3)
shown += change(2)
do("luna", f"publish --suffix {ZONE}")


def told():
    return {"zone-stopped", "serials-skipped"} & set(alarms("mars"))


assert wait(lambda: told() or history()[-1] == shown[-1], 90), alarms("mars")
verdict(
    wait(lambda: history()[-len(shown) :] == shown, 15) and not told(),
    f"Luna acknowledged {shown}, and Mars's history has {history()}; alarms at Mars: {alarms('mars')}",
)
