"""Input: A host on Mars has a ticket for A of a new outside name, whose AAAA works and whose A fails for a few seconds. The resolver then fails
  for every name, for over half the staleness bound (at most an hour), and recovers wholly.
Fault: During the outage the ticket is answered `unknown_type`, with no records. A ticket for a name that has not been taken waits, and gets its address.
Right: It waits too. existing-dns.md: such tickets wait until A "would be given up", which is "two days if nothing works", and "Tickets stay pending".
Promises: B6, B17, C20.
Cause: Fetcher.Look.withWait uses hasFailedTooLong, which lacks failNew's test that other names work. Before 233ce4cb the ticket ended at once.
With --control A alone fails, for 10 s.
Run from the root of a checkout. Exits 1 while the fault is there."""
from reports_rig import *
from clients_rig import Resolver, RESOLVER, get

resolver = Resolver(ttl=2)
resolver.records = {
    name: {"A": "192.0.2.1", "AAAA": "2001:db8::1"} for name in ("shop.example.", "new.example.")
}
resolver.failing = lambda name, rtype: rtype == "A" and name == "shop.example."
federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.")
order(f"resolver add . {RESOLVER} --min-ttl 4")
order("zone set . --stale-after 60")
assert wait(lambda: ask(MARS, "other.example.").rcode() != dns.rcode.REFUSED, 10)


def ticket(name):
    return "/v1/tickets/" + get(MARS, f"/v1/lookup?name={name}", 9)["ticket"]


shop = ticket("shop.example.")
assert wait(lambda: ask(MARS, "shop.example.", "AAAA").answer, 30), "the name was not taken"
if not CONTROL:
    resolver.failing = lambda *_: True
new = ticket("new.example.")
wait(lambda: get(MARS, shop)["status"] != "pending", 3 if CONTROL else 40)
first = get(MARS, shop)["status"]
print(
    f"before the recovery: the ticket is {first}, and that of a name not yet taken is {get(MARS, new)['status']}"
)
resolver.failing = lambda *_: False
verdict(
    first == "pending" and wait(lambda: get(MARS, shop)["records"], 30),
    f"the ticket was {first} when the resolver recovered",
)
