"""Input: Mars holds 60 outside names through Earth's resolver, with a staleness bound of 40 s. The network between Earth and
its resolver drops every packet for 45 s, so all names fail alike, and then it is mended. (By default: an outage of over a day.)
Fault: The names are kept through the outage, but those whose last query was sent before the mending time out just after
another has succeeded. That counts as "fails while others work": they are dropped from every island, and lookups of them are
refused for an hour, although the resolver now answers for all of them.
Right: All 60 names are still held once the resolver is back.
Promise: X7 ("while a resolver fails, held records stay"). Cause: Fetcher.fail compares the successes with the count at the
name's last failure, not at the start of the failed look, and counts the whole outage as the name's own time of failing.
With --control the outage is 10 s. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

tools("named", "nft")
RESOLVER = "127.0.2.1"
NAMES = [f"h{i}.example.com." for i in range(1, 61)]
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
    HEAD.format("example.com.", 1) + "$GENERATE 1-60 h$ 10 A 10.0.0.$\n"
)
named(RESOLVER, 'zone "example.com." { type primary; file "example.zone"; notify no; };')
assert wait(lambda: serial(RESOLVER, "example.com.") == 1, 20), "BIND does not serve the zone"
print(order(f"resolver add . {RESOLVER} --min-ttl 10 --stale-after 40 --types A"))
time.sleep(2)
for name in NAMES:  # hosts do not all ask at one moment
    ask(MARS, name)
    time.sleep(1 / 6)


def lost():
    return [name for name in NAMES if not ask(MARS, name).answer]


assert wait(lambda: not lost(), 20), "the names are not held"
must(
    f"nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip daddr {RESOLVER} drop'"
)
time.sleep(10 if "--control" in sys.argv else 45)
assert not lost(), "names went during the outage"
must("nft delete table ip cut")
time.sleep(25)
assert all(ask(RESOLVER, name).answer for name in NAMES)
lost()
time.sleep(3)  # a name that merely missed has come by now
gone = lost()
print(order("resolver list"))
if gone:
    print(sh(f"{II} lookup {gone[0]} --wait --server http://{MARS}:8053", 20))
verdict(
    not gone,
    f"{len(gone)} of {len(NAMES)} held names were dropped from Mars when the resolver came back",
)
