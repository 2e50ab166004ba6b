"""Input: Earth, a relay and Tharsis on links of 2 Mbit/s and 0.05 s. The founding plan has ended, and all have learnt a later
one of 8,000 contacts. The relay loses its store, and is started again 30 s later.
Fault: Nothing passes it for two minutes, on idle links. The wait grows with the plan.
Right: An update reaches Tharsis within 45 s of the relay's start.
Promise: F7 (a relay may lose its store, which costs at most a round trip).
Cause: HopSender.notice and Repeats repeat the log to a silent neighbour at a packet a second, and the relay cannot answer until it has all of it.
--control has a plan of 14 contacts. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *
import random

CONTACTS, chance = 10 if "--control" in sys.argv else 8000, random.Random(1)
ORBITER = "127.0.3.1"


def date(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def plan(end):
    return "".join(
        f'\n[[contacts]]\nfrom="{a}"\nto="orbiter"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend={date(end)}\n'
        "bits_per_s=2000000\ndelay_s=0.05\n"
        for a in ("earth", "tharsis")
    )


init("earth", 1, EARTH, {"earth.": ""}, f"--neighbour orbiter={ORBITER}:4556")
init("tharsis", 4, MARS, {"tharsis.": ""}, f"--neighbour orbiter={ORBITER}:4556 --replicate earth.")
must(
    f"{II} init orbiter --relay --dir orbiter --number 3 --host {ORBITER} --neighbour earth={EARTH}:4556 --neighbour tharsis={MARS}:4556 >/dev/null"
)
end = time.time() + 55
for name in ("earth", "tharsis", "orbiter"):
    open(f"{name}/federation.toml", "w").write(
        "".join(open(f"{each}/party.toml").read() for each in ("earth", "tharsis", "orbiter"))
        + plan(end)
    )
form("earth")
form("tharsis")
assert start("tharsis", MARS).up


def run_relay():
    return bg(f"{II} node orbiter/orbiter.toml", "orbiter.log")


relay = run_relay()
assert start("earth", EARTH).up
more = ""
for i in range(CONTACTS):
    s = end + 31 * 86400 + i * 7200 + chance.randrange(3000)
    more += f'\n[[contacts]]\nfrom="earth"\nto="orbiter"\nstart={date(s)}\nend={date(s+600+chance.randrange(3000))}\nbits_per_s={chance.randrange(100,2000)*1000}\ndelay_s={chance.randrange(240,1320)}\n'
open("longer.toml", "w").write(plan(end + 30 * 86400) + more)
print(order("plan replace longer.toml")[-300:])
time.sleep(max(0, end + 2 - time.time()))
order("update --zone earth. --add 'a.earth. 300 IN A 10.0.0.1'")
assert wait(lambda: serial(MARS, "earth.") == 2, 90), "no update arrives under the new plan: " + sh(
    "tail orbiter.log earth.log"
)
relay.kill(), relay.wait()
shutil.rmtree("orbiter/data")
order("update --zone earth. --add 'b.earth. 300 IN A 10.0.0.2'")
time.sleep(30)
relay = run_relay()
began = time.monotonic()
arrived = wait(lambda: serial(MARS, "earth.") == 3, 45)
assert relay.poll() is None, sh("tail orbiter.log")
verdict(
    arrived,
    f"{time.monotonic() - began:.0f} s after the relay's restart, Tharsis has serial {serial(MARS, 'earth.')} of 3",
)
