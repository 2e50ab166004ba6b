"""Input: A lone gateway of 0.5.0 has two entries that it cannot get past (sound ones stand in), and later updates. It gets the new package. The operator follows
"Skip a log entry": `skip --force` for the first entry, and, as "Orders add up", for the second too, and then `salvage`.
Fault: Each order reports success, but the second silently replaces the first. The salvage applies the first entry, which in earnest hangs or ends it. There is then no way on but a restore.
Right: Both entries are left out ("If one of those fails too, skip it in the same way. Orders add up."), or the second order is refused.
Promise: runbooks.md, "Skip a log entry"; CHANGELOG 0.6.0.
Cause: The last 0.5 (b432441f) keeps one order: LogStore.orderSkip overwrites SKIP, and Salvage.orderedSkip reads one position.
With --control, only the first order is given. Run as root from the root of a checkout. Exits 1 while the fault is there."""
from packages_rig import *

package(OLD)
earth = Island(1, {"earth.": ""})
for attempt in range(
    8
):  # 0.5.0 notes what it has applied once a second, and then refuses the order
    package(OLD)
    earth.start(1)
    assert earth.well(1)
    for n in range(20):
        earth.update(1, "earth.", [f"warm{attempt}-{n}.earth. 300 IN A 192.0.2.9"])
    time.sleep(3 + random.random())
    first = earth.status(1)["cluster"]["applied"] + 1
    for n in range(4):
        assert earth.update(1, "earth.", [f"h{attempt}-{n}.earth. 300 IN A 192.0.2.66"])[0] == 200
    earth.kill(1)
    package(NEW)
    wanted = [first] if CONTROL else [first, first + 1]
    said = [sh(f"{NEW} skip earth/earth-1.toml {each} --force") for each in wanted]
    print(*said, sep="\n")
    if "will skip" in said[0] and "keeps one order" in said[-1]:
        wanted.pop()
        break
    if all("will skip" in each for each in said):
        break
    for each in wanted:
        sh(f"{NEW} skip earth/earth-1.toml {each} --cancel")
else:
    assert False, "never in time"
out = sp.run(
    f"{NEW} salvage earth/earth-1.toml --accept-loss --json",
    shell=True,
    capture_output=True,
    text=True,
).stdout
skipped = json.loads(out[out.index("{") :])["skipped"]
verdict(skipped == wanted, f"ordered {wanted}; the salvage left out {skipped}")
