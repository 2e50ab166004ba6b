"""Input: Mars runs 4e555b16f and subscribes to depot.earth. In a blackout, Earth hides the zone, changes it and publishes it.
  The link returns, Mars hears the new list, and the contact ends while the copy is on its way. Mars is upgraded in that gap.
Fault: at the next contact Mars refuses the copy under `zone-stopped` ("with no order"), and serves the old zone until `refill`.
Right: an order made the gap, so the copy is taken.
Promises: B14, F2, R9, P4 of promises.md.
Cause: 0.7 stored no mark when the replica left its listing, so LastApplied.of credits the old replica to the new listing.
With --control Mars runs this checkout from the start, and is only restarted. With --old it stays at 4e555b16f.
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

ZONE = "depot.earth."
if not CONTROL:
    PROGRAMS["mars"] = os.environ["OLD_RELEASE"]
islands(
    {"earth": ({"earth.": "", ZONE: ""}, ""), "mars": ({"mars.": ""}, f"--replicate {ZONE}")},
    [("earth", "mars", 0.05, 400000)],
)


def current(last):
    return serial(IPS["mars"], ZONE) == last and "changes" in get(
        "mars", f"/v1/admin/history?zone={ZONE}&limit=1"
    )


assert wait(lambda: current(1), 90), "Mars has no copy"
time.sleep(4)
link_down("earth", "mars")
start = time.strftime(
    "%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 35)
)  # the blackout is planned, so only the last list is written
open("plan.toml", "w").write(
    open("earth/federation.toml").read().replace("2020-01-01T00:00:00Z", start)
)
do("earth", "plan replace plan.toml")
time.sleep(2)
records = [
    f"t{n}.{ZONE} 300 IN TXT {base64.b64encode(os.urandom(189)).decode()}" for n in range(5000)
]
if "--readd" in sys.argv:
    do("earth", f"zone remove {ZONE}")
    add_zone("earth", ZONE, "\n".join(records), 50)
else:
    do("earth", f"hide {ZONE}")
    update("earth", ZONE, *records[:2500])
    update("earth", ZONE, *records[2500:])
    do("earth", f"publish {ZONE}")


class Counter:
    """Counts what reaches Mars."""

    inner, count = SOCKETS["mars", "earth"], 0

    def sendto(self, data, to):
        self.count += len(data)
        self.inner.sendto(data, to)


counter = SOCKETS["mars", "earth"] = Counter()
link_up("earth", "mars")
assert wait(lambda: counter.count > 300_000, 90), "the copy did not begin"
link_down("earth", "mars")
time.sleep(2)
print("In the gap Mars shows", serial(IPS["mars"], ZONE))
assert serial(IPS["mars"], ZONE) != serial(IPS["earth"], ZONE), "the copy was too quick"
stop("mars")
if "--old" not in sys.argv:
    PROGRAMS.clear()
launch("mars")
assert "--old" in sys.argv or wait(lambda: "0.7" not in status("mars")["version"], 90), "no switch"
link_up("earth", "mars")
last = update("earth", ZONE, f"new.{ZONE} 300 IN A 192.0.2.1")
assert wait(lambda: current(last) or "zone-stopped" in alarms("mars"), 150), alarms("mars")
right = wait(lambda: current(last), 15)
verdict(
    right,
    f"Earth has {last}, and Mars {serial(IPS['mars'], ZONE)}; {[each['cause'] for each in status('mars')['alarms'] if each['kind'] == 'zone-stopped']}",
)
