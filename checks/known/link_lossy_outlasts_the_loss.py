"""Input: a link loses 65% of its packets until link-lossy is raised and the backlog has drained, and then 15%. Updates go on.
Fault: the alarm stays, though the link keeps up.
Right: it clears within 25 s of the drain.
Cause: LossRecord waits for 128 packets in a row, or five minutes, with no loss at all.
Exits 1 while the fault is there."""
import base64
import json
import random
import select
import socket
import sys
import threading
import urllib.request

from rig import *

FOR_MARS, FOR_EARTH = "127.0.9.1", "127.0.9.4"
CONTACT = """
[[contacts]]
from="earth"
to="mars"
both_ways=true
start=2020-01-01T00:00:00Z
end=2020-01-02T00:00:00Z
every_s=86400
bits_per_s=8000000
delay_s=0.05
"""
loss = 0.0


def proxy():
    a, b = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    a.bind((FOR_MARS, 4556))
    b.bind((FOR_EARTH, 4556))
    while True:
        for ready in select.select([a, b], [], [])[0]:
            datagram = ready.recv(2000)
            if ready is a:
                b.sendto(datagram, (EARTH, 4556))
            elif random.random() >= loss:
                a.sendto(datagram, (MARS, 4556))


def lossy():
    status = json.load(urllib.request.urlopen(f"http://{EARTH}:8053/v1/status"))
    return any(alarm["kind"] == "link-lossy" for alarm in status["alarms"])


def add_names(batch, count):
    message = dns.update.UpdateMessage("earth.", keyring=key())
    for each in range(count):
        message.add(f"n{batch}-{each}", 300, "TXT", base64.b64encode(os.urandom(180)).decode())
    dns.query.tcp(message, EARTH, 20)


threading.Thread(target=proxy, daemon=True).start()
init("earth", 1, EARTH, {"earth.": ""}, f"--neighbour mars={FOR_EARTH}:4556")
init("mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={FOR_MARS}:4556 --replicate earth.")
federation = open("earth/party.toml").read() + open("mars/party.toml").read() + CONTACT
for name in ("earth", "mars"):
    with open(f"{name}/federation.toml", "w") as file:
        file.write(federation)
    form(name)
assert start("earth", EARTH).up and start("mars", MARS).up
assert wait(lambda: serial(MARS, "earth.") == 1)
loss = 0.65
for batch in range(130):
    add_names(batch, 180)
assert wait(lossy, 60), "no verdict: the alarm is raised"
assert wait(lambda: serial(MARS, "earth.") == 131, 120), "no verdict: the backlog drains"
assert lossy(), "no verdict: the alarm stays while most is lost"
loss = 0.15
for batch in range(1000, 1005):
    if lossy():
        add_names(batch, 180)
        time.sleep(5)
stays = lossy()
print("the alarm stays" if stays else "the alarm cleared")
sys.exit(1 if stays else 0)
