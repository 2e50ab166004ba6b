"""Input: Mars subscribes to depot.earth. and is out of reach. An order ends its history, and the zone then changes by more
  than the 16 MiB that are kept for IXFR. Mars comes back. The order is:
    --removed    `party remove mars`, and later `party add` and `plan replace` to take it back. All run this checkout.
    by default   `dismiss mars` while Earth runs 4e555b16f. Earth is then upgraded.
    --old-hub    instead `dismiss mars` at a hub between them that runs 4e555b16f.
Fault: Mars refuses the full copy under `zone-stopped` ("with no order"), and stays behind until somebody there gives `refill` for each zone.
Right: an order made the gap, so the copy is taken, as `dismiss` says: "If it is heard from again, it subscribes afresh".
Promises: B14, F2, R9, P4 of promises.md.
Cause: 0.7 did not send Control.Dismissed.
With --control the order is a `dismiss` at this version. With --old all run 4e555b16f.
Run from the root of a checkout. Exits 1 while the fault is there."""
import os
import subprocess
import sys

if "OLD_RELEASE" not in os.environ:
    os.environ["OLD_RELEASE"] = (
        subprocess.check_output(["bin/release", "4e555b16f"], text=True).strip()
        + "/bin/interisland"
    )
from hubs_rig import *
import base64

ZONE, OLD = "depot.earth.", os.environ["OLD_RELEASE"]
HUB = "--old-hub" in sys.argv
UPGRADED = not (HUB or CONTROL or "--removed" in sys.argv)
PROGRAMS.update(
    {
        name: OLD
        for name, old in (("earth", UPGRADED), ("hub", HUB and not CONTROL), ("mars", False))
        if old or "--old" in sys.argv
    }
)
NEAR = "hub" if HUB else "earth"
islands(
    {"earth": ({"earth.": "", ZONE: ""}, ""), "mars": ({"mars.": ""}, f"--replicate {ZONE}")}
    | ({"hub": ({"hub.": ""}, "")} if HUB else {}),
    [(NEAR, "mars", 0.05)] + [("earth", "hub", 0.05, 40000000)] * HUB,
)


def change():
    return update("earth", ZONE, f"h{time.monotonic_ns()}.{ZONE} 300 IN A 192.0.2.1")


def churn():
    for _ in range(22):
        records = [
            f"big.{ZONE} 300 IN TXT "
            + " ".join(base64.b64encode(os.urandom(189)).decode() for _ in range(200))
            for _ in range(10)
        ]
        body = "".join(
            json.dumps({"zone": ZONE, how: [each]}) + "\n"
            for each in records
            for how in ("add", "delete")
        )
        assert get("earth", "/v1/updates", body.encode()).get("applied") == 20


def upgrade(name):
    stop(name)
    del PROGRAMS[name]
    launch(name)
    assert wait(lambda: "0.7" not in status(name)["version"], 90), "no switch"


def current(last):
    return serial(IPS["mars"], ZONE) == last and "changes" in get(
        "mars", f"/v1/admin/history?zone={ZONE}&limit=1"
    )


last = change()
assert wait(lambda: current(last), 90), "Mars has no copy"
time.sleep(4)
link_down(NEAR, "mars")
removes = not (UPGRADED or HUB or CONTROL)
open("mars.toml", "w").write(do("earth", "party export mars"))
print(do(NEAR, "party remove mars" if removes else "dismiss mars").strip())
time.sleep(4)
churn()
time.sleep(3)
if UPGRADED:
    upgrade("earth")
if removes:
    do("earth", "party add mars.toml")
    do("earth", "plan replace earth/federation.toml")
link_up(NEAR, "mars")
last = change()
assert wait(lambda: current(last) or "zone-stopped" in alarms("mars"), 120), alarms("mars")
right = wait(lambda: current(last), 15)
verdict(
    right,
    f"Earth has {last}, and Mars {serial(IPS['mars'], ZONE)}; {[each['cause'] for each in status('mars')['alarms'] if each['kind'] == 'zone-stopped']}",
)
