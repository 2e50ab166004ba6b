"""Input: Earth's resolver has room for 50 names. Mars preloads five outside names that are aliases, as most web sites' are, and
all are held. One host then asks for 60 other names.
Fault: The five aliases' targets are the first names to be pushed out, before any of that host's. The preloaded names miss again,
and in a blackout would have no answer. For the same reason the ticket for any new alias is `refused` once the zone is full.
Right: "The names of the hosts that ask most give way, oldest first, and preloaded names go last", so all five still have answers.
Promise: X8. Cause: The target is known only when the resolver has replied, and ReplyWriter.revisit then calls tell with no turn.
Outside.wanted ranks a name with no turn as Turn.HEAVIEST, and at the limit refuses it.
With --control the preloaded names are the targets themselves. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

tools("named")
RESOLVER = "127.0.2.1"
NAMES = [f"{'cdn' if '--control' in sys.argv else 'www'}{i}.example.com." for i in range(1, 6)]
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
for name, ip in (("earth", EARTH), ("mars", MARS)):
    open(f"{name}/federation.toml", "w").write(federation)
    form(name)
    assert start(name, ip).up, sh(f"tail {name}.log")
open("example.zone", "w").write(
    HEAD.format("example.com.", 1)
    + "$GENERATE 1-5 www$ CNAME cdn$\n$GENERATE 1-5 cdn$ A 10.0.1.$\n$GENERATE 1-60 h$ A 10.0.0.$\n"
)
named(RESOLVER, 'zone "example.com." { type primary; file "example.zone"; notify no; };')
assert wait(lambda: serial(RESOLVER, "example.com.") == 1, 20), "BIND does not serve the zone"
order(f"resolver add . {RESOLVER} --max-names 50")
time.sleep(2)
open("names.txt", "w").write("\n".join(NAMES) + "\n")
said = order("preload names.txt --wait 20", "mars", MARS)
assert "5 held" in said, said
for number in range(1, 61):
    ask(MARS, f"h{number}.example.com.")
    time.sleep(0.05)
time.sleep(5)
others = len(re.findall(r"^h\d+\.", order("names list", "mars", MARS), re.M))
answered = sum(ask(MARS, name).rcode() == 0 for name in NAMES)
verdict(
    answered == 5,
    f"{answered} of 5 preloaded names still have an answer at Mars, while {others} names of the one busy host are held",
)
