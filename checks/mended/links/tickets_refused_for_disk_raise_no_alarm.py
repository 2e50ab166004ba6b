"""Input: A ship's link is down, and its disk has 300 MiB free, which is above the mark. One host misses 60,000 names. Then another misses one.
Fault: Both are refused, "the gateway's disk is nearly full", for as long as the link is down. But `disk-nearly-full` is not raised, nor any other alarm
about it, so `status` and the dashboard show nothing.
Right: The second host gets a ticket, or an alarm says why not.
Promises: H3 and N6 (`disk-nearly-full`: "so it refuses updates and new tickets"), H2.
Cause: BatchingIssuer.answersWouldFillDisk holds only while the disk is not nearly full, and sets no alarm.
--control leaves 1 GiB. --old=all runs 4e555b16f. Run from the root of a checkout. Exits 1 while the fault is there."""
from disk_rig import *
import socket
import struct

build(
    {"shore": ({"shore.": "www A 192.0.2.1"}, ""), "ship": ({"ship.": ""}, "")},
    [],
    [("shore", "ship")],
    {},
)
assert settled("ship", "ns.shore.", seconds=60).values
cut("ship")
leave("ship", 1024 if CONTROL else 300)
host = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
host.bind(("127.9.0.1", 0))
host.connect((IPS["ship"], 53))
host.settimeout(0.5)
for _ in range(600):
    for i in range(100):
        host.send(
            struct.pack(">6H", i, 0x100, 1, 0, 0, 1)
            + b"\x10"
            + os.urandom(8).hex().encode()
            + b"\5shore\0\0\1\0\1\0\0\x29\4\xd0\0\0\0\0\0\0"
        )
    try:
        for i in range(100):
            host.recv(2000)
    except OSError:
        pass
time.sleep(12)
reply = get("ship", "/v1/lookup?name=www.shore")
verdict(
    "ticket" in reply or bool(set(kinds("ship")) - {"link-silent"}),
    f"{status('ship')['tickets_open']} tickets are open, {free('ship')} MiB are free, the other host gets {reply}, and the alarms are {kinds('ship')}",
)
