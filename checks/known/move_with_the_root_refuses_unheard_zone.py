"""Input: Earth has the suffix `.`, and Mars is the authority. The link is cut, and Earth then adds
the zone lab. A host on Mars gets a ticket for www.lab. Mars takes the suffixes `.` and lab.
Fault: the name is REFUSED, and its ticket is answered refused, though Earth has the zone, and Mars
has no zone above it.
Right: the name misses and the ticket stays pending, until Mars has the zone.
Promise: T8 and O4. Cause: Successions.isBare does not wait if the new owner has the suffix above,
even if that is a catch-all, whose zone could not answer for the name.
With --control Mars takes only lab. Run from the root of a checkout.
Exits 1 while the fault is there."""

import json
import sys
import time

import rig
from rig import EARTH, MARS

NAME = "www.lab."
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
udp dport 4556 drop
}
}
"""


def get(path):
    return json.loads(rig.sh(f"curl -s --noproxy '*' 'http://{MARS}:8053{path}'"))


def write(path, text):
    with open(path, "w") as file:
        file.write(text)


def add_zone():
    write("lab.zone", rig.HEAD.format("lab.", 1) + "www A 192.0.2.80\n")
    rig.order("zone add lab.zone")
    assert rig.ask(EARTH, NAME).answer


rig.tools("nft")
rig.init("mars", 1, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556")
rig.init("earth", 4, EARTH, {"earth.": ""}, f"--neighbour mars={MARS}:4556")
earth = open("earth/party.toml").read()
mars = open("mars/party.toml").read()
federation = earth.replace('["earth."]', '["earth.", "."]') + mars + PLAN
for island, address in (("earth", EARTH), ("mars", MARS)):
    write(f"{island}/federation.toml", federation)
    rig.form(island)
    assert rig.start(island, address).up
write("root.zone", ". 300 SOA ns.earth. a.earth. 1 3600 600 2419200 300\n. 300 NS ns.earth.\n")
rig.order("zone add root.zone")
assert rig.wait(lambda: rig.ask(MARS, "ns.earth.").answer)
time.sleep(3)

write("cut.nft", CUT)
rig.must("nft -f cut.nft")
add_zone()
ticket = get(f"/v1/lookup?name={NAME}")["ticket"]
mars += "authority = true\n"
if "--control" in sys.argv:
    write("move.toml", mars.replace('"mars."', '"mars.", "lab."'))
else:
    write("move.toml", earth + mars.replace('"mars."', '"mars.", ".", "lab."'))
rig.order("party add move.toml", "mars", MARS)
assert '"lab."' in rig.order("party export mars", "mars", MARS)
time.sleep(5)
rcode = rig.dns.rcode.to_text(rig.ask(MARS, NAME).rcode())
state = get(f"/v1/tickets/{ticket}")["status"]
rig.verdict(
    rcode == "SERVFAIL" and state == "pending",
    f"in the move DNS gave {rcode}, and the ticket was {state}",
)
