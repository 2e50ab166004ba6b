"""Input: Mars holds lost.earth. whole, by way of a hub at 0.3 (built from 60910a2, or the launcher in $RELEASED). With the hub down, Earth goes
back to a copy of its folder from before that zone, and adds and removes two others. The hub returns.
Wrong: Mars drops its replica, the last copy, and raises no alarm. Right: it keeps it under `forked-history`, as it does
behind a hub of this version. Promise: feeds.md, "A zone that the origin has forgotten is kept and served".
Cause (not traced): the hub at 0.3 probably lists the zones again without the origin's numberings.
With --control the hub has this version. Run from the root of a checkout. Exits 1 while the bug is there."""
import os
import subprocess
import sys
import tempfile

# Maven may need the network, so this comes before the namespaces.
if "RELEASED" not in os.environ and "--control" not in sys.argv:
    release = tempfile.TemporaryDirectory()
    os.environ["RELEASED"] = f"{release.name}/bin/interisland"
    build = 'git archive 60910a2 | tar -xC "$0"; "$RELEASED" --version'
    subprocess.run(["bash", "-ec", build, release.name], check=True)
import rig  # noqa: E402
from rig import *  # noqa: E402

IPS = {"earth": EARTH, "hub": "127.0.3.1", "mars": MARS}
NEIGHBOURS = {"earth": ["hub"], "hub": ["earth", "mars"], "mars": ["hub"]}
OLD = II if "--control" in sys.argv else os.environ["RELEASED"]
CONTACT = (
    '\n[[contacts]]\nfrom="{}"\nto="hub"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\n'
    "end=2020-01-02T00:00:00Z\nevery_s=86400\nbits_per_s=2000000\ndelay_s=0.1\n"
)
nodes = {}


def use(name):
    rig.II = OLD if name == "hub" else II


def up(name):
    use(name)
    nodes[name] = start(name, IPS[name])
    use("earth")
    assert nodes[name].up, f"{name} did not start"


def down(name):
    nodes[name].kill()
    nodes[name].wait()


def add(zone):
    open("new.zone", "w").write(HEAD.format(zone, 1))
    said = order("zone add new.zone")
    assert said.startswith("Added"), said


for number, name in enumerate(IPS, 1):
    use(name)
    options = " ".join(f"--neighbour {other}={IPS[other]}:4556" for other in NEIGHBOURS[name])
    init(name, number, IPS[name], {name + ".": ""}, options)
federation = "".join(open(f"{name}/party.toml").read() for name in IPS)
for name in IPS:
    open(f"{name}/federation.toml", "w").write(
        federation + CONTACT.format("earth") + CONTACT.format("mars")
    )
    use(name)
    form(name)
    up(name)
order("subscribe earth. lost.earth.", "mars", MARS)
assert wait(lambda: ask(MARS, "ns.earth.").answer, 60), "Mars does not hear Earth"
down("earth")
must("cp -a earth copy")
up("earth")
add("lost.earth.")
assert wait(lambda: serial(MARS, "lost.earth.") == 1), "the zone does not reach Mars"
time.sleep(2)
down("hub")
down("earth")
must(f"rm -r earth; mv copy earth; {II} vouch earth/earth-1.toml")
up("earth")
for zone in ("a.earth.", "b.earth."):
    add(zone)
    time.sleep(1.1)
    order(f"zone remove {zone} --force")
up("hub")
dropped = wait(lambda: serial(MARS, "lost.earth.") in ("NXDOMAIN", "SERVFAIL"), 30)
status = order("status", "mars", MARS).splitlines()[0]
verdict(not dropped, f"Mars gives {serial(MARS, 'lost.earth.')} for lost.earth.; {status}")
