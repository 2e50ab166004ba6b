"""Input: Earth reaches Tharsis through either of two relays, and the plan prefers the quicker. That one's disk gets nearly
full (200 MiB free), so it takes no packets. Earth updates its zone, a host at Tharsis misses a name, and four hours pass.
Fault: The update does not arrive (at ten times the speed it took 1.4 days), though the other relay is open and idle all the time. A relay that is dead does less harm.
Right: The update and the reply go by the other relay.
Promise: F1 and B14 (if some planned route works each way), F8 and B17.
Cause: Relay.arrived refuses the packets, but HopReceiver still answers probes and sends reports. HopSender.answered takes any
answer as the end of the silence, so the overdue packets are routed to the same relay again.
--control kills the full relay as well. Run from the root of a checkout, as root. Exits 1 while the fault is there."""
import sys
import rig
import os

os.chdir(rig.PRODUCT.parents[1])
from lab import *  # noqa: E402

f = rig.D
islands = {
    "earth": island("earth.", [write_zone(f, "earth."), write_zone(f, "library.earth.")], nodes=1),
    "tharsis": island("tharsis.", [], ["earth."], nodes=1),
}
contacts = [
    contact(*each)
    for each in (
        ("earth", "near", 240),
        ("near", "tharsis", 0.05),
        ("earth", "far", 250),
        ("far", "tharsis", 0.2),
    )
]
with lab_up(f, islands, contacts, ["near", "far"], speed=300) as lab:
    data = lab.folder / "near/data"
    lab.run("kill", "near")
    rig.must(
        f"mv {data} {f}/was; mkdir -m 700 {data}; mount -t tmpfs -o size=500m,mode=700 none {data}; cp -a {f}/was/. {data}"
    )
    lab.run("start", "near")
    tharsis = lab.nodes("tharsis")[0]

    def add(name):
        return lab.post_edits(
            "earth",
            json.dumps({"zone": "earth.", "add": [f"{name}.earth. 300 IN A 10.0.0.2"]}).encode()
            + b"\n",
        )

    add("first")
    wait_for(lambda: lab.serial(tharsis, "earth.") == 2, 60, "no verdict: the first update")
    free = os.statvfs(data)
    rig.must(f"fallocate -l {free.f_bavail * free.f_frsize - (200 << 20)} {data}/filler")
    time.sleep(5)
    if "--control" in sys.argv:
        lab.run("kill", "near")
    add("second")
    ticket = http(tharsis["http"] + "/v1/lookup?name=ns.library.earth")[1]["ticket"]

    def state():
        return (
            lab.serial(tharsis, "earth."),
            http(tharsis["http"] + "/v1/tickets/" + ticket)[0],
        )

    start = time.monotonic()

    def hours():
        return (time.monotonic() - start) * 300 / 3600

    while state() != (3, 200) and hours() < 4:
        time.sleep(0.5)
    serial, code = state()
    print(
        "alarms at Tharsis:",
        [each["kind"] for each in http(tharsis["http"] + "/v1/status")[1]["alarms"]],
    )
    print(
        f"{hours():.1f} hours after the update, Tharsis has serial {serial} of 3, and the ticket gives {code}"
    )
sys.exit(0 if (serial, code) == (3, 200) else 1)
