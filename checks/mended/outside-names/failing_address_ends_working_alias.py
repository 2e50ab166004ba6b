"""Input: The outside name www.example. is held as an alias of old.example., which has an address. It moves to new.example., which has
  A and AAAA, but the resolver gives SERVFAIL for A there.
Fault: Within seconds the alias moves, and hosts that had an address get SERVFAIL with EDE 21 and no ticket. If the link is then cut, other
  islands keep that for the outage. 0.5.0 keeps the old alias and its address.
Right: "While that target fails ... the old alias is served and ages, until the target is given up" (docs/guide/existing-dns.md).
Promises: B19, C20, X14.
Cause: 82816a1f. Inquiry.run goes on past a failing A, so the target is taken without A and counts as sound. Look.store calls it confirmed,
  since Renewal.unconfirmed lists only types that were known before.
With --flattened the alias becomes a plain name, and one query for A fails. Renewal.of keeps nothing of an alias, so the address is lost at once.
With --control the type that fails is TXT.
Run from the root of a checkout. Exits 1 while the fault is there."""
from clients_rig import *

NAME, BAD = "www.example.", "TXT" if "--control" in sys.argv else "A"
resolver = Resolver(ttl=2)
resolver.records = {
    NAME: {"CNAME": "old.example."},
    "old.example.": {"A": "192.0.2.1"},
    "new.example.": {"A": "192.0.2.2", "AAAA": "2001:db8::2"},
}
one(more="--suffix earth.,.")
order(f"resolver add . {RESOLVER} --min-ttl 2")
assert wait(lambda: addresses(EARTH, NAME))
resolver.failing = lambda name, rtype: rtype == BAD and name != "old.example."
resolver.records[NAME] = (
    {"A": "192.0.2.1"} if "--flattened" in sys.argv else {"CNAME": "new.example."}
)
began = time.monotonic()
lost = wait(lambda: not addresses(EARTH, NAME), 40)
verdict(
    not lost,
    f"after {time.monotonic() - began:.0f} s hosts get {addresses(EARTH, NAME)}, with {errors(ask(EARTH, NAME))}",
)
