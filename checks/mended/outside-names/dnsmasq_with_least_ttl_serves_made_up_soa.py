"""Input: Hosts ask dnsmasq with `min-cache-ttl=60`, which forwards to a gateway that has a resolver for `.`. A host asks for a type
that an outside name lacks, and then for that name's SOA.
Fault: dnsmasq gives the made-up SOA of the first denial as the name's own, though that had the TTL 0.
Right: No records, as when dnsmasq forwards to the resolver.
Cause: A denial shows its SOA at the name, so that BIND accepts it. See journal/made-up-soas.md.
--control leaves the option out.
Run from the root of a checkout, with dnsmasq installed. Exits 1 while the fault is there."""
from outside_rig import *

NAME = "www.shop.example."
way_out()
assert wait(lambda: "SERVFAIL" not in seen(EARTH, NAME), 30), "the name never came"
dnsmasq(EARTH, "" if CONTROL else "--min-cache-ttl=60")
seen(CACHE, NAME, "AAAA")
got = sh(f"dig @{CACHE} +short {NAME} SOA").strip()
verdict(not got, f"for the SOA of {NAME}, dnsmasq gives '{got}'")
