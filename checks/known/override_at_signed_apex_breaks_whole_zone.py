"""Input: earth. is signed, and its apex has the address of a web site. Mars holds the zone whole, and its hosts ask a
validating Unbound that is set up as the manual says. Mars points that one name at a local mirror:
`override set earth. 'A 10.4.0.80'`. A host then looks up mail.earth., which is not overridden.
Fault: The override also denies the zone's DNSKEY set, so Unbound has no keys, and gives SERVFAIL for every name in the
zone and below it. The command exits 0 and says nothing of this.
Right: The other names still validate, as the zone still answers for its SOA and NS sets. Or the command refuses.
Promises: "Overrides" and "Validating clients" in docs/reference/dns.md: it is that one name which a validator rejects.
Cause: Overrides.leavesToZone leaves only SOA and NS to the zone, and not DNSKEY, nor DS at a cut.
With --control, www.earth. is overridden in place of the apex.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

VALIDATOR, PINNED = "127.0.8.1", "www.earth." if CONTROL else "earth."
federation(
    {"earth.": sign("earth.", "@ A 192.0.2.80\nwww A 192.0.2.80\nmail A 192.0.2.25\n")},
    {"mars": "--replicate earth."},
)
assert wait(
    lambda: "earth." in order("status", "mars", MARS) and addresses(MARS, "mail.earth.")
), "the zone never came"
before = unbound(VALIDATOR, MARS, "earth.")
assert outcome(VALIDATOR, "mail.earth.") == "NOERROR+ad", "the zone does not validate to begin with"
end(before)  # as if the keys' TTL had passed

print(order(f"override set {PINNED} 'A 10.4.0.80'", "mars", MARS))
unbound(VALIDATOR, MARS, "earth.")
got = outcome(VALIDATOR, "mail.earth.")
print(sh(f"grep -m1 'validation failure' unbound-{VALIDATOR}.log"))
verdict(got == "NOERROR+ad", f"with {PINNED} overridden, Unbound gives {got} for mail.earth.")
