"""Input: Mars sends its first mail, with DANE and MTA-STS, to a domain that has an address and no MX set, and so is its own mail host
(RFC 5321, 5.1; RFC 7672, 2.2.2). The client asks for MX first. Once for outside names, and once for on-demand zones of Earth.
Fault: 3 round trips: the domain, its `_25._tcp`, and its `_mta-sts`.
Right: 1. By docs/guide/mail.md a first mail is deferred once, and its list of exceptions does not have this.
Cause: Related.of looks only at the records that a name has. A request does not say that the miss was for MX.
--control asks for all the names at the start.
Needs named and unbound. Run from the root of a checkout. Exits 1 while the fault is there."""
from jobs_rig import *

TLSA = "3 1 1 " + "ab" * 32


def zones(top):
    return {f"small.{top}": f"@ A 192.0.2.25\n_25._tcp TLSA {TLSA}\n"}


def deliver(domain):
    def job(server):
        hosts = targets(domain, "MX", server) or [domain]
        return (
            addresses(hosts, server),
            look(f"_25._tcp.{hosts[0]}", "TLSA", server),
            look(f"_mta-sts.{domain}", "TXT", server),
        )

    return job


federation(zones("example."), zones("earth."))
right = (["192.0.2.25"], [TLSA], [])
judge(
    [("outside", deliver("small.example."), right), ("on demand", deliver("small.earth."), right)]
)
