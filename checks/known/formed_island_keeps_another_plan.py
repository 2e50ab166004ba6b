"""Input: Earth, the authority, enters Mars and Luna, replaces the plan, and removes Luna. Mars is formed from Earth's export, as
docs/guide/administration.md says for a new site. Luna is later added again.
Fault: Earth has Luna's contacts again, and Mars lacks them for good, though both call their plan the same version.
Right: Both have the same plan.
Promise: O5 (a new plan reaches every party), O1.
Cause: An export leaves out the contacts of absent parties, but carries the plan's version. Only FederationState.catchUp marks such a
plan as provisional; one that an island is formed with is not marked, so FederationState.accept passes over the real statement.
With --control Luna is never removed. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json


def told(words, *where):
    said = order(words, *where)
    assert "rror" not in said, said
    return said


def contact(a, b):
    return (
        f'[[contacts]]\nfrom="{a}"\nto="{b}"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
        "every_s=86400\nbits_per_s=2000000\ndelay_s=0.1\n"
    )


init("mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556")
init("luna", 5, "127.0.5.1", {"luna.": ""})
one(more=f"--neighbour mars={MARS}:4556")
told("party add mars/party.toml")
told("party add luna/party.toml")
open("plan.toml", "w").write(
    contact("earth", "mars") + contact("earth", "luna") + contact("luna", "mars")
)
told("plan replace plan.toml")
if "--control" not in sys.argv:
    told("party remove luna")
open("mars/federation.toml", "w").write(told("party export") + "\n")
form("mars")
assert start("mars", MARS).up, sh("tail mars.log")
time.sleep(4)
told("party add luna/party.toml")


def known(name, ip):
    return json.loads(
        sh(
            f'curl -s --noproxy "*" -H "Authorization: Bearer $(cat {name}/operator.token)" http://{ip}:8053/v1/admin/federation'
        )
    )


assert wait(
    lambda: known("earth", EARTH)["versions"] == known("mars", MARS)["versions"], 40
), "the statements have not all come"
time.sleep(5)
earth, mars = known("earth", EARTH)["contacts"], known("mars", MARS)["contacts"]
verdict(
    earth == mars,
    f"with the same versions of everything, Earth's plan has {len(earth)} contacts and Mars's has {len(mars)}",
)
