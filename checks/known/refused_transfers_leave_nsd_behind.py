"""Input: NSD, with its default settings, is a secondary of Earth for 1,000 small zones. Each zone gets 100 new records while
NSD is down, and then NSD starts on its old files. (A burst of NOTIFYs has the same effect in some runs.)
Fault: NSD asks for many transfers at once, and the gateway answers REFUSED to all past 64, though each takes milliseconds.
So those zones keep their old records at NSD until its own retry timer runs out.
Right: NSD has every change within 45 s.
Promise: X5. Cause: Transfers.serve refuses at MAX_AT_ONCE and has no queue, and no NOTIFY follows a refusal.
With --control NSD is limited to 32 transfers at once. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json
import urllib.request

tools("nsd")
NSD, ZONES = "127.0.2.1", [f"z{n}.earth." for n in range(1000)]
one({"earth.": ""} | {zone: "" for zone in ZONES})
algorithm, owner, secret = keytext().split(":")
limit = " xfrd-tcp-max: 4\n xfrd-tcp-pipeline: 8\n" * ("--control" in sys.argv)
must(f"ip addr add {NSD}/32 dev lo; mkdir nsd")
for zone in ZONES:
    shutil.copy(f"earth/z/{zone}zone", "nsd")
open("nsd/conf", "w").write(
    f'server:\n ip-address: {NSD}\n username: ""\n zonesdir: "{D}/nsd"\n pidfile: ""\n database: ""\n zonelistfile: "{D}/nsd/list"\n'
    f' xfrdfile: "{D}/nsd/state"\n xfrdir: "{D}/nsd"\n verbosity: 2\n rrl-ratelimit: 0\n{limit}remote-control:\n control-enable: no\n'
    f'key:\n name: "{owner}"\n algorithm: {algorithm}\n secret: "{secret}"\n'
    + "".join(
        f'zone:\n name: "{zone}"\n zonefile: "{zone}zone"\n allow-notify: {EARTH} {owner}\n request-xfr: {EARTH} {owner}\n'
        for zone in ZONES
    )
)


def behind(wanted):
    return [zone for zone in ZONES if serial(NSD, zone) != wanted]


def change(zones):
    body = "".join(
        json.dumps({"zone": zone, "add": [f"new{n}.{zone} 300 IN A 10.0.0.1" for n in range(100)]})
        + "\n"
        for zone in zones
    )
    headers = {"Authorization": "Bearer " + open("earth/operator.token").read().strip()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert json.load(
        opener.open(
            urllib.request.Request(f"http://{EARTH}:8053/v1/updates", body.encode(), headers)
        )
    )["applied"] == len(zones)


assert wait(lambda: "is healthy" in order("status")), "the gateway is not ready"
change(ZONES)
bg("nsd -d -c nsd/conf", "nsd.log")
assert wait(lambda: serial(NSD, ZONES[0]) in (1, 2), 20), sh("tail nsd.log")
wait(lambda: time.sleep(3) or not behind(2), 45)
refusals = [line for line in open("nsd.log").read().splitlines() if "REFUSED" in line]
print(*refusals[:3], order("status").splitlines()[0], sep="\n")
verdict(
    not behind(2),
    f"{len(behind(2))} of {len(ZONES)} zones are still old at NSD after up to 45 s; the gateway refused it {len(refusals)} times",
)
