"""Input: Mars checks a mail that fails an SPF policy with `exp=`, whose domain has no macro (RFC 7208, 6.2). Once for outside names, and once
for on-demand zones of Earth.
Fault: The explanation misses, so the first rejection goes out without it.
Right: It comes in the same round trip. By docs/reference/misses.md a policy brings "each domain that it names without a macro".
Cause: Related.SPF_TERM lacks `exp=`.
--control asks for all the names at the start.
Needs named and unbound. Run from the root of a checkout. Exits 1 while the fault is there."""
from jobs_rig import *


def zones(top):
    return {
        f"corp.{top}": f'@ TXT "v=spf1 ip4:192.0.2.0/24 -all exp=why.corp.{top[:-1]}"\nwhy TXT "Use our own servers"\n'
    }


def check(domain):
    return lambda server: (spf(domain, "203.0.113.7", server), look(f"why.{domain}", "TXT", server))


federation(zones("example."), zones("earth."))
right = ("fail", ["Use our own servers"])
judge([("outside", check("corp.example."), right), ("on demand", check("corp.earth."), right)])
