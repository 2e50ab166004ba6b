"""Input: Somebody who frees room runs `rm log*/*.log` in the data folder while a lone gateway runs. The gateway acknowledges updates for 15 s more,
  and is then stopped with SIGTERM and started. If it does not serve, the operator salvages it.
Fault: It went on acknowledging updates into two files without a name, with no alarm. After the restart they are gone.
Right: No acknowledged update is denied. Or the gateway raised an alarm, or stopped taking updates.
Promises: B13, N12, H14. The rest of row J8.
Cause: LogTwin.check sees that both copies are gone, and returns in silence, since `holdsStore(first) == holdsStore(folder)`.
With --control nothing is deleted.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

federation({"earth": ({"earth.": ""}, "")})
assert wait(lambda: list(D.glob("earth/data/*/log-twin"))), "the gateway has no twin"
time.sleep(3)
if not CONTROL:
    must("rm earth/data/*/log*/*.log")
saved = []
for k in range(50):
    try:
        update("earth", "earth.", f"h{k}.earth. 300 IN A 192.0.2.1")
        saved.append(k)
        warned = alarms("earth")
    except (AssertionError, OSError):
        warned = ["updates failed"]
    if warned:
        verdict(not CONTROL, f"the operator is told: {warned}")
    time.sleep(0.3)
NODES["earth"].terminate()
NODES["earth"].wait()
NODES["earth"] = bg(f"{II} node earth/earth-1.toml", "earth.log")
salvaged = not wait(lambda: look("earth", "ns.earth.").values, 15)
if salvaged:
    stop("earth")
    print(sh(f"{II} salvage earth/earth-1.toml --accept-loss --leap 1000000000"))
    run("earth")
    do("earth", "resume --all --no-wait")
    assert wait(lambda: look("earth", "ns.earth.").values), "the salvaged gateway does not serve"
lost = [k for k in saved if not look("earth", f"h{k}.earth.").values]
verdict(
    not lost,
    f"no alarm was raised; {'after' if salvaged else 'with no'} salvage, {len(lost)} of {len(saved)} acknowledged updates are gone",
)
