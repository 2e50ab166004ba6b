"""Input: Twelve held outside names have servers that reply only to A. A sound name with a TTL of 2 s is in use. The resolver gives SERVFAIL
  to everything for 6 s, and comes back. 15 s later the sound name alone fails for 3 s, and then moves.
Fault: Hosts get the old address, as fresh, for many times its TTL after the resolver is back.
Right: The new address comes within a few seconds.
Promises: X11, X14; docs/guide/existing-dns.md, "A type that has never had a reply is tried on the side, so it holds up no other".
Cause: Since 82816a1f Fetcher.look leaves no type out for a name that has failed once. All names then share the 16 queries of failing
  names with 13 silent types each, and LackingTypes and EchoWatch keep 12 of those 16 busy.
With --control the first outage is left out.
Run from the root of a checkout. Exits 1 while the fault is there."""
from clients_rig import *

NAME, ODD = "shop.example.", [f"odd{n}.example." for n in range(12)]
resolver = Resolver(ttl=2)
resolver.records = {name: {"A": "192.0.2.1"} for name in [NAME, *ODD]}


def odd(name, rtype):
    return name in ODD and rtype != "A"


resolver.failing = odd  # errors at first, only so that the names are taken sooner
one(more="--suffix earth.,.")
order(f"resolver add . {RESOLVER} --min-ttl 2")
assert wait(lambda: all([addresses(EARTH, name) for name in [NAME, *ODD]]), 60)
resolver.silent, resolver.failing = odd, lambda *_: False
time.sleep(6)
if "--control" not in sys.argv:
    resolver.failing = lambda *_: True
time.sleep(6)
resolver.failing = lambda *_: False
time.sleep(15)
resolver.failing = lambda name, _: name == NAME
time.sleep(3)
resolver.failing = lambda *_: False
resolver.records[NAME]["A"] = "192.0.2.2"
began = time.monotonic()
wait(lambda: addresses(EARTH, NAME) == ["192.0.2.2"], 150)
took = time.monotonic() - began
print(
    "looks at the sound name, in seconds from its move:",
    [round(at - began) for at, name, rtype in resolver.asked if (name, rtype) == (NAME, "A")],
)
verdict(
    took < 20,
    f"{took:.0f} s after the name moved, hosts get {addresses(EARTH, NAME)}, marked {errors(ask(EARTH, NAME))}",
)
