"""Input: The outside name shop.example. is about to move from 192.0.2.1 to 192.0.2.2. To try the new server first, the operator overrides the name with the new address.
  The real record then changes to that address, and the operator removes the override. The resolver never asks a gateway about anything.
Fault: Hosts now get 192.0.2.1 again, the address from before the override, as fresh and with no alarm. The gateway asks the resolver again and again, and throws each answer away,
  because it equals an earlier override. By the manual, that lasts for the TTL and a day. `resolver list` counts one failing name, and shows no trouble.
Right: Hosts get the resolver's address within a TTL or two, or else a miss or a stale mark, and not an address that the resolver has contradicted at every look.
Promises: X11 and X9. docs/guide/existing-dns.md says that such an answer "confirms nothing", but warns only that other islands keep the pinned address.
Cause: OverrideFilter.repeatsOverride, by FormerOverrides.includes, sends Fetcher.look to Look.keepOld, which keeps the held records and the zone's age.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the override has some other address."""
import sys

from clients_rig import *

NAME, OLD, NEW = "shop.example.", "192.0.2.1", "192.0.2.2"
resolver = Resolver(ttl=2)
resolver.records = {NAME: {"A": OLD}}
one(more="--suffix earth.,.")
order(f"resolver add . {RESOLVER} --min-ttl 2")
trial = "192.0.2.99" if "--control" in sys.argv else NEW
order(f"override set {NAME} 'A {trial}'")
assert addresses(EARTH, NAME) == [trial], "the override was not set"

resolver.records = {NAME: {"A": NEW}}
time.sleep(6)
order(f"override remove {NAME}")
removed = time.monotonic()


def is_right():
    reply = ask(EARTH, NAME)
    return errors(reply) or OLD not in str(reply.answer[0])


right = wait(is_right, 40)
looks = sum(at > removed and rtype == "A" for at, _, rtype in resolver.asked)
print(order("resolver list"), order("status").splitlines()[0], sep="\n")
verdict(
    right,
    f"{time.monotonic() - removed:.0f} s after the override was removed, and {looks} replies with {NEW} later, hosts get {addresses(EARTH, NAME)}",
)
