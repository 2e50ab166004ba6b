"""Input: the link from Mars to Earth is cut, and the other direction works. Mars, the authority,
takes the suffix lab.earth. A heartbeat of Earth arrives. Earth, which has not heard of the move,
then adds the zone lab.earth. The link returns, and Earth raises `zone-moved`.
Fault: Mars refuses www.lab.earth. and gives no ticket, though Earth's list names the zone.
Right: the name misses and gets a ticket, until Mars has the zone.
Promise: T8 and O4.
With --control Earth adds the zone before that heartbeat. Run from the root of a checkout.
Exits 1 while the fault is there."""

import json
import sys
import time

import rig
from rig import EARTH, MARS

NAME = "www.lab.earth."
PLAN = """
[[contacts]]
from = "earth"
to = "mars"
both_ways = true
start = 2020-01-01T00:00:00Z
end = 2020-01-02T00:00:00Z
every_s = 86400
bits_per_s = 2000000
delay_s = 0.3
"""
CUT = """table inet cut {
chain out {
type filter hook output priority 0
ip daddr 127.0.1.1 udp dport 4556 drop
}
}
"""


def get(path):
    return json.loads(rig.sh(f"curl -s --noproxy '*' 'http://{MARS}:8053{path}'"))


def write(path, text):
    with open(path, "w") as file:
        file.write(text)


def add_zone():
    write("lab.zone", rig.HEAD.format("lab.earth.", 1) + "www A 192.0.2.80\n")
    rig.order("zone add lab.zone")
    assert rig.ask(EARTH, NAME).answer


rig.tools("nft")
rig.init("mars", 1, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556")
rig.init("earth", 4, EARTH, {"earth.": ""}, f"--neighbour mars={MARS}:4556")
federation = open("earth/party.toml").read() + open("mars/party.toml").read() + PLAN
for island, address in (("earth", EARTH), ("mars", MARS)):
    write(f"{island}/federation.toml", federation)
    rig.form(island)
    assert rig.start(island, address).up
assert rig.wait(lambda: rig.ask(MARS, "ns.earth.").answer)
time.sleep(3)

write("cut.nft", CUT)
rig.must("nft -f cut.nft")
if "--control" in sys.argv:
    add_zone()
entry = open("mars/party.toml").read() + "authority = true\n"
write("move.toml", entry.replace('"mars."', '"mars.", "lab.earth."'))
rig.order("party add move.toml", "mars", MARS)
assert "lab.earth." in rig.order("party export mars", "mars", MARS)
time.sleep(70)
if "--control" not in sys.argv:
    add_zone()

rig.must("nft delete table inet cut")
assert rig.wait(lambda: "zone-moved" in rig.order("status"), 60)
time.sleep(15)
rcode = rig.dns.rcode.to_text(rig.ask(MARS, NAME).rcode())
status = get(f"/v1/lookup?name={NAME}")["status"]
rig.verdict(
    rcode == "SERVFAIL" and status == "pending",
    f"in the move DNS gave {rcode}, and a lookup gave {status}",
)
