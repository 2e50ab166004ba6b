"""Input: A host on Mars has a ticket for the address of a new outside name, which has A and TXT. Earth's resolver gives SERVFAIL for A for 25 s.
Fault: The ticket's one answer is `unknown_type`, with no records. The address comes seconds later, and the host is not told.
Right: The ticket waits for the address, as in 0.5.0. A new name that fails is given up only after an hour.
Promises: B6, B17, C20.
Cause: 82816a1f. After three failures Fetcher.Look.take takes a name without the types that fail, and A is now among them.
With --control the type that fails is TXT. With --ipv6 the name has an IPv6 address too.
Run from the root of a checkout. Exits 1 while the fault is there."""
from reports_rig import *
from clients_rig import Resolver, RESOLVER, get

resolver = Resolver(ttl=2)
resolver.records = {"shop.example.": {"A": "192.0.2.1", "TXT": "x"}}
if "--ipv6" in sys.argv:
    resolver.records["shop.example."]["AAAA"] = "2001:db8::1"
resolver.failing = lambda name, rtype: rtype == ("TXT" if CONTROL else "A")
federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.")
order(f"resolver add . {RESOLVER}")
# Mars refuses outside names until Earth's zone list has crossed the link.
began = time.monotonic()
assert wait(lambda: ask(MARS, "other.example.").rcode() != dns.rcode.REFUSED, 10)
print(f"Mars heard of the resolver after {time.monotonic() - began:.1f} s")
path = "/v1/tickets/" + get(MARS, "/v1/lookup?name=shop.example.", 9)["ticket"]
seen = []


def answered():
    return seen.append(get(MARS, path)) or seen[-1]["status"] != "pending"


began = time.monotonic()
if not wait(answered, 25):
    resolver.failing = lambda *_: False
    assert wait(answered, 90)
verdict(
    seen[-1]["records"],
    f"after {time.monotonic() - began:.0f} s the ticket is answered `{seen[-1]['status']}`, with {seen[-1]['records']}",
)
