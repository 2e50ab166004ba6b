"""Input: Mars sends its first mail, with DANE, to a domain whose MX host is an alias. By RFC 7672, 2.2.2 the client looks for TLSA records at the
alias's target first, and at the MX host's own name only if there are none. Once for outside names, and once for on-demand zones of Earth.
Fault: 2 round trips. The reply brings `_25._tcp` of the alias, and not of its target.
Right: 1. By docs/guide/mail.md a first mail is deferred once, and its list of exceptions does not have this.
Cause: Related.readMailHost forms `_25._tcp` from the MX record alone. Nothing remembers that an alias was reached as a mail host.
--control asks for all the names at the start.
Needs named and unbound. Run from the root of a checkout. Exits 1 while the fault is there."""
from jobs_rig import *

TLSA = "3 1 1 " + "ab" * 32


def zones(top):
    return {
        f"corp.{top}": f"@ MX 10 mail\nmail CNAME mx.mailhost.{top}\n",
        f"mailhost.{top}": f"mx A 192.0.2.25\n_25._tcp.mx TLSA {TLSA}\n",
    }


def deliver(domain):
    def job(server):
        (host,) = targets(domain, "MX", server)
        found = addresses([host], server)
        (target,) = targets(host, "CNAME", server)
        return found, look(f"_25._tcp.{target}", "TLSA", server)

    return job


federation(zones("example."), zones("earth."))
right = (["192.0.2.25"], [TLSA])
judge([("outside", deliver("corp.example."), right), ("on demand", deliver("corp.earth."), right)])
