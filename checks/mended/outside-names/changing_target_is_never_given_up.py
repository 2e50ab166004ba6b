"""Input: An outside alias moves to a target whose A keeps failing, and whose AAAA changes every few seconds, as at a CDN. The bound is 30 s.
Fault: The target is never given up. The alias stays at its old target for good, and IPv6 hosts get the old address, marked stale.
Right: "The old alias is served and ages, until the target is given up" (docs/guide/existing-dns.md), which takes half the bound.
Promises: X11, X14. c55464fd caused it.
Cause: Fetcher.Look.store sends Resolved and then Failed at each change, so `failingSince` starts over, and hasFailedTooLong never holds.
With --control the AAAA does not change.
Run from the root of a checkout. Exits 1 while the fault is there."""
from clients_rig import *

NAME = "www.example."
resolver = Resolver(ttl=2)
resolver.records = {
    NAME: {"CNAME": "old.example."},
    "old.example.": {"AAAA": "2001:db8::1"},
    "new.example.": {"AAAA": "2001:db8:2::1"},
}
one(more="--suffix earth.,.")
order(f"resolver add . {RESOLVER} --min-ttl 2 --stale-after 30s")
assert wait(lambda: addresses(EARTH, NAME, "AAAA"))
resolver.failing = lambda name, rtype: rtype == "A" and name != "old.example."
resolver.records[NAME] = {"CNAME": "new.example."}
began = time.monotonic()


def moved():
    if "--control" not in sys.argv:
        resolver.records["new.example."][
            "AAAA"
        ] = f"2001:db8:2::{1 + int(time.monotonic() - began) // 6}"
    return addresses(EARTH, NAME, "AAAA")[0].startswith("2001:db8:2:")


right = wait(moved, 90)
verdict(
    right,
    f"after {time.monotonic() - began:.0f} s hosts get {addresses(EARTH, NAME, 'AAAA')}, with {errors(ask(EARTH, NAME, 'AAAA'))}",
)
