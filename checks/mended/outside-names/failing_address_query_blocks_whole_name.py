"""Input: Earth has `resolver add .`. (a) The outside name portal.example. is an alias of www.mars., which Earth's resolver cannot reach, so it
  gives SERVFAIL for every type but CNAME. (b) The resolver fails only type A of v6.example. (c) It begins to fail only type A of the held
  mail.example., whose MX then changes.
Fault: Mars gets neither the alias to its own host nor the IPv6 address (by the manual their tickets end `refused` after an hour), and it keeps the old MX.
Right: "Each type is judged by its own reply", and a type that fails "goes stale alone" (docs/guide/existing-dns.md).
Promises: X14, X16, X11, B6.
Cause: Inquiry.run fails as a whole if the query for A does. It then asks for no other type, and it never asks for CNAME.
With --control the type that fails is TXT.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *
from clients_rig import Resolver, RESOLVER

BAD = "TXT" if CONTROL else "A"
resolver = Resolver(ttl=2)
resolver.records = {
    "portal.example.": {"CNAME": "www.mars."},
    "v6.example.": {"AAAA": "2001:db8::1"},
    "mail.example.": {"MX": "1 old.example."},
}
federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.")
update = dns.update.UpdateMessage("mars.", keyring=key("mars"))
update.add("www", 300, "A", "10.4.0.9")
assert dns.query.tcp(update, MARS, 10).rcode() == 0
order(f"resolver add . {RESOLVER} --min-ttl 2")
assert wait(lambda: ask(MARS, "mail.example.", "MX").answer)
resolver.failing = lambda name, rtype: rtype == BAD or (
    not CONTROL and name == "portal.example." and rtype != "CNAME"
)
time.sleep(1)
resolver.records["mail.example."]["MX"] = "1 new.example."


def state():
    return {
        "alias": bool(addresses(MARS, "portal.example.")),
        "AAAA": bool(ask(MARS, "v6.example.", "AAAA").answer),
        "new MX": "new.example." in ask(MARS, "mail.example.", "MX").to_text(),
    }


verdict(wait(lambda: all(state().values()), 35), f"with TTLs of 2 s, Mars has {state()}")
