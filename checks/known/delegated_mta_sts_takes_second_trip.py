"""Input: Mars sends its first mail to a domain that has handed MTA-STS to its provider, as RFC 8461, 8.2 shows: `_mta-sts` is an alias of the
provider's record. The policy is still fetched from the domain's own `mta-sts`. Once for outside names, and once for on-demand zones of Earth.
Fault: 2 round trips. The reply brings the provider's `mta-sts`, which no client asks for, and not the domain's.
Right: 1. By docs/reference/misses.md an MTA-STS record brings the policy's host, and by docs/guide/mail.md a first mail is deferred once.
Cause: Related.readPolicy forms the host from the owner of the TXT record, and Related.read takes nothing from an alias at `_mta-sts`.
--control asks for all the names at the start.
Needs named and unbound. Run from the root of a checkout. Exits 1 while the fault is there."""
from jobs_rig import *


def zones(top):
    return {
        f"corp.{top}": f"@ MX 10 mx.mailhost.{top}\n_mta-sts CNAME _mta-sts.mailhost.{top}\nmta-sts CNAME web.mailhost.{top}\n",
        f"mailhost.{top}": 'mx A 192.0.2.25\n_mta-sts TXT "v=STSv1; id=1"\nweb A 192.0.2.27\n',
    }


def deliver(domain):
    return lambda server: (
        addresses(targets(domain, "MX", server), server),
        look(f"_mta-sts.{domain}", "TXT", server),
        addresses([f"mta-sts.{domain}"], server),
    )


federation(zones("example."), zones("earth."))
right = (["192.0.2.25"], ["v=STSv1; id=1"], ["192.0.2.27"])
judge([("outside", deliver("corp.example."), right), ("on demand", deliver("corp.earth."), right)])
