"""Input: A federation is founded with a plan that ends, as every ION or HDTN plan does. Earth publishes a longer one in
good time, and the orbiter and Tharsis learn it. After the first plan's end, the orbiter loses its store and restarts.
Fault: No message passes the orbiter again. It starts from its federation file, whose plan has run out, so it sends
nothing, not even the news that it has forgotten. Its neighbours go on sending it data, but never the plan, which they
remember it confirming (Gossip.due). Only an edit of the file on board ends this.
Right: An update reaches Tharsis within 90 s, on links of 0.05 s.
Promise: F7 (a relay may lose its store, which costs at most a round trip), O5 (a new plan reaches a party whose plan has
run out); docs/guide/administration.md (such a relay needs an export only after a key was retired).
--control restarts the relay on its store. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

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
end = time.time() + 45
for name in ("earth", "tharsis", "orbiter"):
    open(f"{name}/federation.toml", "w").write(
        "".join(open(f"{each}/party.toml").read() for each in ("earth", "tharsis", "orbiter"))
        + plan(end)
    )
form("earth"), form("tharsis")


def run_relay():
    return bg(f"{II} node orbiter/orbiter.toml", "orbiter.log")


relay = run_relay()
assert start("earth", EARTH).up and start("tharsis", MARS).up, sh("tail earth.log tharsis.log")
open("longer.toml", "w").write(plan(end + 30 * 86400))
print(order("plan replace longer.toml"))
time.sleep(max(0, end + 2 - time.time()))
order("update --zone earth. --add 'a.earth. 300 IN A 10.0.0.1'")
assert wait(lambda: serial(MARS, "earth.") == 2), "no update arrives under the new plan: " + sh(
    "tail orbiter.log"
)

relay.kill(), relay.wait()
if "--control" not in sys.argv:
    shutil.rmtree("orbiter/data")
relay = run_relay()
order("update --zone earth. --add 'b.earth. 300 IN A 10.0.0.2'")
began = time.monotonic()
arrived = wait(lambda: serial(MARS, "earth.") == 3, 90)
assert relay.poll() is None, sh("tail orbiter.log")
print(sh("tail -n 3 orbiter.log"))
verdict(
    arrived,
    f"{time.monotonic() - began:.0f} s after the relay's restart, Tharsis has serial {serial(MARS, 'earth.')} of 3",
)
