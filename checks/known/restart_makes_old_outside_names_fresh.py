"""Input: Mars holds an outside name, whose zone has a staleness bound of 20 s. Earth's site loses power, gateway and resolver
alike, until Mars rightly marks the name stale. The gateway then comes back, and the resolver does not.
Fault: The zone's age starts again from the restarted gateway's first failure. Mars's answer goes from stale to fresh, with an
age of a few seconds, though nobody has confirmed it since before the cut. By default it passes as fresh for two more days.
Right: The answer stays stale until the resolver confirms it.
Promises: B19, S1 and X7. Cause: OutsideZone.note runs the age from Entry.failingSince, the time of the first failure, and
keeps no time of the last confirmation, so all the time in which no leader looked is forgotten.
With --control the gateway stays up. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json

tools("named")
RESOLVER, NAME = "127.0.2.1", "www.example.com."
init("earth", 1, EARTH, {"earth.": ""}, f"--suffix earth.,. --neighbour mars={MARS}:4556")
init("mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556")
federation = (
    open("earth/party.toml").read()
    + open("mars/party.toml").read()
    + (
        '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
        "every_s=86400\nbits_per_s=2000000\ndelay_s=0.1\n"
    )
)
for name, ip in (("mars", MARS), ("earth", EARTH)):
    open(f"{name}/federation.toml", "w").write(federation)
    form(name)
    gateway = start(name, ip)
    assert gateway.up, sh(f"tail {name}.log")
open("example.zone", "w").write(HEAD.format("example.com.", 1) + "www 2 A 192.0.2.1\n")
bind = named(RESOLVER, 'zone "example.com." { type primary; file "example.zone"; notify no; };')
assert wait(lambda: serial(RESOLVER, "example.com.") == 1, 20), "BIND does not serve the zone"
order(f"resolver add . {RESOLVER} --min-ttl 2 --stale-after 20")
assert wait(lambda: ask(MARS, NAME).answer, 20), "the name is not held"


def look():
    return json.loads(sh(f"{II} lookup {NAME} --json --server http://{MARS}:8053"))


if "--control" not in sys.argv:
    gateway.kill()
bind.kill()
cut = time.monotonic()
time.sleep(30)
before = look()
assert before["stale"], before
if "--control" not in sys.argv:
    assert start("earth", EARTH).up, sh("tail earth.log")
wait(lambda: not look()["stale"], 20)
after = look()
verdict(
    after["stale"],
    f"Mars gave stale=True at an age of {before['age_s']} s; {time.monotonic() - cut:.0f} s after the resolver "
    f"last answered it gives stale={after['stale']} at an age of {after['age_s']} s",
)
