"""Input: Mars holds child.earth. and big.earth. whole. Earth saves a transaction in big.earth. that
takes about 20 s to cross the link. It then delegates new.child.earth. with a DS record, and adds a
zone of that name. A host on Mars asks for the DS set with confirm=true.
Fault: the ticket is answered nodata at once, from the new zone, though Earth has the DS set.
Right: it waits until the parent's copy has reached the serial of the reply, and gives the set.
Promise: T7. Cause: the new zone's verdict takes effect at once, and ends the wait. The old parent
shows no cut, so the lookup reads the new zone. With --control Earth adds no zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
import json
import os
import sys
import time

import rig
from rig import EARTH, MARS

NAME = "new.child.earth."
PLAN = """
[[contacts]]
from = "earth"
to = "mars"
both_ways = true
start = 2020-01-01T00:00:00Z
end = 2020-01-02T00:00:00Z
every_s = 86400
bits_per_s = 200000
delay_s = 0.5
"""


def get(path):
    return json.loads(rig.sh(f"curl -s --noproxy '*' 'http://{MARS}:8053{path}'"))


def add(zone, records):
    with open("edit.jsonl", "w") as file:
        print(json.dumps({"zone": zone, "add": records}), file=file)
    saved = rig.order("update edit.jsonl")
    assert "Saved 1" in saved, saved


zones = {"earth.": "", "child.earth.": "", "big.earth.": ""}
rig.init("earth", 1, EARTH, zones, f"--neighbour mars={MARS}:4556")
rig.init("mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556")
federation = open("earth/party.toml").read() + open("mars/party.toml").read() + PLAN
for island, address in (("earth", EARTH), ("mars", MARS)):
    with open(f"{island}/federation.toml", "w") as file:
        file.write(federation)
    rig.form(island)
    assert rig.start(island, address).up
rig.order("subscribe child.earth. big.earth.", "mars", MARS)
assert rig.wait(lambda: sum(zone["whole"] for zone in get("/v1/status")["zones"]) == 3)

add("big.earth.", [f"b{n}.big.earth. 300 IN TXT {os.urandom(100).hex()}" for n in range(5000)])
add("child.earth.", [f"{NAME} 300 IN NS ns.example.", f"{NAME} 300 IN DS 1 13 2 {'ab' * 32}"])
if "--control" not in sys.argv:
    with open("new.zone", "w") as file:
        file.write(rig.HEAD.format(NAME, 1))
    assert rig.order("zone add new.zone").startswith("Added")
assert rig.ask(EARTH, NAME, "DS").answer

began = time.monotonic()
ticket = get(f"/v1/lookup?name={NAME}&type=DS&confirm=true")["ticket"]
answer = {"status": "pending"}
while answer["status"] == "pending":
    assert time.monotonic() < began + 120, "the ticket was never answered"
    time.sleep(0.2)
    answer = get(f"/v1/tickets/{ticket}")
rig.verdict(
    answer["status"] == "ok",
    f"Earth had the DS set. After {time.monotonic() - began:.0f} s "
    f"the confirmation was {answer['status']}, from {answer['zones']}",
)
