"""Input: Tharsis takes Earth's feed from the hub Luna, and Luna's own zone too. The plan also has a way from Earth to
Tharsis through an orbiter. Luna's disk gets nearly full (200 MiB free). Earth updates its zone, and three days pass.
Fault: Luna takes in no packets, so it passes nothing on, but it still sends its own heartbeats. Each one resets the time
that Bypass.isNeeded goes by (PeerStreams.unansweredSince), though Luna acknowledges nothing. So Tharsis never turns to
Earth, and its zone goes stale beside a working link. A hub that is dead does less harm than this one.
Right: The update arrives by the orbiter, at the latest some six hours on.
Promise: F1 and B14 (if some planned route works each way), F5.
--control kills Luna as well. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import rig
import os

os.chdir(rig.PRODUCT.parents[1])
from lab import *  # noqa: E402

f = rig.D
islands = {
    "earth": island("earth.", [write_zone(f, "earth."), write_zone(f, "library.earth.")], nodes=1),
    "luna": island("luna.", [write_zone(f, "luna.")], nodes=1),
    "tharsis": island("tharsis.", [], ["earth.", "luna."], nodes=1),
}
contacts = [
    contact(*each, 0, DAY, every_s=DAY)
    for each in (
        ("earth", "orbiter", 0.3),
        ("orbiter", "tharsis", 0.05),
        ("earth", "luna", 0.05),
        ("luna", "tharsis", 0.2),
    )
]
with lab_up(f, islands, contacts, ["orbiter"]) as lab:
    data = lab.folder / "luna-1/data"
    lab.run("kill", "luna-1")
    rig.must(
        f"mv {data} {f}/was; mkdir -m 700 {data}; mount -t tmpfs -o size=500m,mode=700 none {data}; cp -a {f}/was/. {data}"
    )
    print(rig.sh(f"{rig.II} vouch {lab.folder}/luna-1/node.toml"))
    lab.run("start", "luna-1")
    tharsis = lab.nodes("tharsis")[0]

    def add(name):
        return lab.post_edits(
            "earth",
            json.dumps({"zone": "earth.", "add": [f"{name}.earth. 300 IN A 10.0.0.2"]}).encode()
            + b"\n",
        )

    add("first")
    wait_for(lambda: lab.serial(tharsis, "earth.") == 2, 30, "no verdict: the first update")
    free = os.statvfs(data)
    rig.must(f"fallocate -l {free.f_bavail * free.f_frsize - (200 << 20)} {data}/filler")
    time.sleep(5)
    if "--control" in sys.argv:
        lab.run("kill", "luna-1")
    add("second")
    lab.run("speed", 3000)
    end = time.monotonic() + 3 * DAY / 3000
    while lab.serial(tharsis, "earth.") < 3 and time.monotonic() < end:
        time.sleep(0.5)
    status = http(tharsis["http"] + "/v1/status")[1]
    print(
        "upstreams:",
        [(each["origin"], each["upstream"]) for each in status["feeds"]["origins"]],
        "alarms:",
        [each["kind"] for each in status["alarms"]],
    )
    print("second.earth.:", http(tharsis["http"] + "/v1/lookup?name=second.earth")[1])
    serial = lab.serial(tharsis, "earth.")
print(
    f"{3 - (end - time.monotonic()) * 3000 / DAY:.1f} days after the update, Tharsis has serial {serial} of 3"
)
sys.exit(0 if serial == 3 else 1)
