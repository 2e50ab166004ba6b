"""Input: Earth has `resolver add . --max-names 400`. Mars's hosts ask through one forwarder, and have used 300 names and then vital.example. Before an outage the operator preloads that name and
  spare.example., as the satellite-site guide says, until the command exits with 0. Hosts then look up 350 more.
Fault: vital.example. is pushed out like any other name, ahead of hundreds of names that were used once. It misses for the whole outage.
  So preloading protects only names that no host has needed yet.
Right: "Preloaded names go last" (docs/guide/existing-dns.md), as spare.example. does.
Promises: X8, O28, B1.
Cause: Outside.preload calls Partials.want with Turn.ORDERED only for a miss. For a held name it only pins, so the resolver's island never
  hears of the order, and the name keeps the weight and the early position of its first request.
With --control no host has used the name before it is preloaded.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *
from clients_rig import Resolver, RESOLVER, errors

VITAL, SPARE, OTHERS = "vital.example.", "spare.example.", [f"once{i}.example." for i in range(650)]
resolver = Resolver(ttl=300)
resolver.records = {name: {"A": "192.0.2.1"} for name in [VITAL, SPARE, *OTHERS]}
nodes = federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.", delay=0.05)
order(f"resolver add . {RESOLVER} --max-names 400")


def use(names):
    for name in names:
        ask(MARS, name)
        time.sleep(0.03)
    assert wait(lambda: addresses(MARS, names[-1]))


use(OTHERS[:300])
assert CONTROL or wait(lambda: addresses(MARS, VITAL))
open("names.txt", "w").write(f"{VITAL}\n{SPARE}\n")
assert wait(
    lambda: sp.run(
        f"{II} preload names.txt --server http://{MARS}:8053 --token-file mars/operator.token",
        shell=True,
    ).returncode
    == 0
)
use(OTHERS[300:])
time.sleep(5)
print(order("resolver list"))
end(nodes["earth"])
kept = sum(bool(addresses(MARS, name)) for name in OTHERS)
verdict(
    addresses(MARS, VITAL),
    f"in the outage {VITAL} gets {addresses(MARS, VITAL) or errors(ask(MARS, VITAL))}, {SPARE} {addresses(MARS, SPARE)}, and {kept} names that were used once are held",
)
