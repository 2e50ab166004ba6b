"""Input: An island fetches outside names with `resolver add . ADDRESS --min-ttl 5`. Hosts use www.example., whose TTL is 5 s and which the resolver
  always answers at once. They also use twelve names whose servers reply only to A queries, as some load balancers do. The address of www.example. changes.
Fault: The twelve names are taken without their other types, and then count as sound. Each is asked for its 13 silent types again after every `--min-ttl`,
  and each such query holds one of the 32 places for sound names for 7 s. So www.example. waits behind them, twice for each look,
  and hosts get its old address, as fresh and with no alarm, for many times its TTL. With the default `--min-ttl`, about a hundred such names fill the places.
Right: A name in use is looked up again when its TTL ends, so the new address is served within about 5 s. The script allows 15.
Promises: X11; L18 and docs/guide/existing-dns.md, "Limits", which give failing names places of their own.
Cause: Fetcher.Look.take calls a look a success if the types that failed had never been known, and Fetcher.place then keeps the name in Queue.SOUND.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the twelve names' servers reply to every type."""
import sys

from clients_rig import *

BALANCED = [f"shop{n}.example." for n in range(12)]
resolver = Resolver(ttl=5)
resolver.records = {name: {"A": "192.0.2.1"} for name in ["www.example.", *BALANCED]}
if "--control" not in sys.argv:
    resolver.silent = lambda name, rtype: name in BALANCED and rtype != "A"
one(more="--suffix earth.,.")
order(f"resolver add . {RESOLVER} --min-ttl 5")
assert wait(lambda: addresses(EARTH, "www.example."), 20), "the sound name was not fetched"
assert wait(
    lambda: all([addresses(EARTH, name) for name in BALANCED]), 100
), "the twelve names were not fetched"

time.sleep(6)
waits = []
for new in ("192.0.2.2", "192.0.2.3", "192.0.2.4"):
    if max(waits, default=0) < 15:
        resolver.records["www.example."] = {"A": new}
        began = time.monotonic()
        wait(lambda: addresses(EARTH, "www.example.") == [new], 75)
        waits.append(time.monotonic() - began)
print(order("resolver list"))
verdict(
    max(waits) < 15, f"a name in use with a TTL of 5 s kept its old address for {max(waits):.0f} s"
)
