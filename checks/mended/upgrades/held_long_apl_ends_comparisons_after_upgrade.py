"""Input: An island at 4e555b16f follows two zones from BIND. Each has an APL record of 70 prefixes, which BIND and that release take. The island is
  upgraded. Then one zone (no journal at BIND) changes an address. The other is put back to other records at the same serial, with a NOTIFY, and
  then adds a host.
Fault: Every AXFR of both zones is now refused for the record that the island holds already. The first zone stops for good (`transfer-failed`).
  For the second the failed comparison is only logged, and the IXFR is put on the wrong records: `www` is wrong at the primary's serial, fresh,
  with no alarm, and no later comparison can find it.
Right: The first zone follows. The second has the primary's records, or raises an alarm. Both hold with no upgrade (--stay).
Promises: X1, X20, B11.
Cause: IncomingZone applies Admission's new limits to records that are not new. Check.audit takes a copy that we refuse for one that the primary
  does not give, and goes on by `withoutCopy`.
With --control the record has 50 prefixes.
Run from the root of a checkout. Exits 1 while the fault is there."""
import os
import subprocess
import sys

if "OLD" not in os.environ:
    os.environ["OLD"] = subprocess.check_output(["bin/release", "4e555b16f"], text=True).strip()
import json
import rig
from rig import *

BIND, PLAIN, BACK = "127.0.9.2", "plain.earth.", "back.earth."
APL = "acl APL " + " ".join(
    f"1:10.0.{i}.0/24" for i in range(50 if "--control" in sys.argv else 70)
)
NEW, rig.II = rig.II, os.environ["OLD"] + "/bin/interisland"


def write(zone, number, www, more=""):
    open(zone + "zone", "w").write(
        HEAD.format(zone, number) + f"{APL}\nwww A {www}\n$GENERATE 1-200 h$ A 10.0.0.1\n{more}"
    )


def status():
    return json.loads(order("status --json"))


for zone in PLAIN, BACK:
    write(zone, 1, "192.0.2.1")
bind = named(
    BIND,
    "".join(
        f'zone "{zone}" {{ type primary; file "{zone}zone"; allow-transfer {{ any; }}; ixfr-from-differences {journal}; notify explicit;'
        f" notify-delay 0; notify-source {BIND}; also-notify {{ {EARTH}; }}; }};\n"
        for zone, journal in ((PLAIN, "no"), (BACK, "yes"))
    ),
)
node = one()
for zone in PLAIN, BACK:
    said = order(f"primary add {zone} {BIND}")
    assert wait(lambda: serial(EARTH, zone) == 1), said
if "--stay" not in sys.argv:
    node.terminate()
    node.wait()
    rig.II = NEW
    start("earth", EARTH, 90)
    assert wait(lambda: status()["version"].startswith("0.8"), 90)
bind.terminate()
bind.wait()
write(PLAIN, 2, "192.0.2.2")
write(BACK, 1, "192.0.2.99")
bind = bg(f"named -g -n 1 -c {D}/named.conf", "named.log")
time.sleep(10)
write(BACK, 2, "192.0.2.99", "new A 192.0.2.7\n")
bind.send_signal(signal.SIGHUP)
wait(lambda: serial(EARTH, PLAIN) == serial(EARTH, BACK) == 2, 20)
time.sleep(3)
alarms = [(each["kind"], each["cause"][:70]) for each in status()["alarms"]]
rows = {
    zone: [(serial(ip, zone), str(ask(ip, "www." + zone).answer[0][0])) for ip in (BIND, EARTH)]
    for zone in (PLAIN, BACK)
}
verdict(
    rows[PLAIN][0] == rows[PLAIN][1] and (rows[BACK][0] == rows[BACK][1] or BACK in str(alarms)),
    f"serial and www at BIND and at Earth: {rows}; alarms: {alarms}",
)
