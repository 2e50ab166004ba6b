"""Input: the signed earth. delegates the unsigned lab.earth. Hosts ask a validating Unbound. The operator overrides the address of lab.earth. itself.
Fault: Unbound gives SERVFAIL for every name of the unsigned zone, as the override also answers the DS query, without the parent's proof.
  This is a sibling of override_at_signed_apex_breaks_whole_zone, which leaving DNSKEY to the zone would not mend.
Right: The override affects its one name.
Promises: A9, K4, K7.
Cause: Overrides.leavesToZone leaves only SOA and NS to the zones, though DS belongs to the zone above.
With --control the override is of wiki.lab.earth.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

VALIDATOR = "127.0.8.1"
federation(
    {
        "earth.": sign("earth.", "www A 192.0.2.1\n" + cut("lab.earth.", False)),
        "lab.earth.": plain("lab.earth.", "www A 192.0.2.2\n"),
    },
    {},
)
print(order(f"override set {'wiki.' * CONTROL}lab.earth. 'A 10.1.1.1'"))
unbound(VALIDATOR, EARTH, "earth.")
assert outcome(VALIDATOR, "www.earth.") == "NOERROR+ad"
got = outcome(VALIDATOR, "www.lab.earth.")
verdict(got == "NOERROR", f"Unbound gives {got} for www.lab.earth., which is not overridden")
