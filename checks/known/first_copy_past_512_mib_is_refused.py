"""Input: `primary add` of a zone whose AXFR takes 560 MB: 186,000 OPENPGPKEY records of 3,000 random bytes.
Fault: The gateway takes the whole transfer, compresses it for a minute, and gives up with "a change may take at most 512 MiB".
It then starts again, for ever. The stated limit of an AXFR is 4 GiB.
Right: The zone is followed.
Promise: L12. Cause: Check.install puts the whole first copy into one UpstreamCommand.Install, which ClusterNode.propose refuses.
With --control the zone takes 56 MB. It needs 4 GB of memory and of disk. Run from the root of a checkout.
Exits 1 while the fault is there."""
import sys
from rig import *
import random
import socket
import struct
import threading

PRIMARY, ZONE, MEGABYTES = "127.0.2.1", "keys.earth.", 56 if "--control" in sys.argv else 560
APEX = dns.name.from_text(ZONE).to_wire()


def record(owner, rtype, data):
    return owner + struct.pack("!HHIH", rtype, 1, 300, len(data)) + data


def primary(listener):
    soa, dice = record(
        APEX, 6, b"\0\0" + struct.pack("!5I", 1, 3600, 600, 99999, 300)
    ), random.Random(1)
    with listener, listener.accept()[0] as link:
        number = link.recv(4096)[2:4]

        def send(records):
            message = number + struct.pack("!5H", 0x8400, 0, len(records), 0, 0) + b"".join(records)
            link.sendall(struct.pack("!H", len(message)) + message)

        send([soa, record(APEX, 2, b"\2ns\7example\0")])
        for first in range(0, MEGABYTES * 1000 // 3, 20):
            send(
                [
                    record(b"\x08%08d" % each + APEX, 61, dice.randbytes(3000))
                    for each in range(first, first + 20)
                ]
            )
        send([soa])


threading.Thread(target=primary, args=(socket.create_server((PRIMARY, 53)),), daemon=True).start()
one()
bg(
    f"{II} primary add {ZONE} {PRIMARY} --server http://{EARTH}:8053 --token-file earth/operator.token",
    "order.log",
)
assert wait(
    lambda: serial(EARTH, ZONE) == 1 or "transfer-failed" in open("earth.log").read(), 400
), "it neither came nor failed"
followed = serial(EARTH, ZONE) == 1
verdict(
    followed,
    f"a zone of {MEGABYTES} MB is "
    + (
        "followed"
        if followed
        else "not followed: "
        + re.search(r"transfer-failed \S+ \S+ ([^.]*)", open("earth.log").read())[1]
    ),
)
