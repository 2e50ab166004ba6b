"""Input: Mars sends its first mail to a domain: MX, the hosts' addresses, their TLSA, the MTA-STS record, and the policy host's address.
Once for outside names, and once for on-demand zones of Earth. The round trip is 6 s.
Fault: 5 round trips each. Postfix with no TLS policy does only the first two steps, and defers the mail twice.
Right: 1 each, since the reply with the MX set brings the rest.
Needs named and unbound. Exits 1 while the fault is there."""
from jobs_rig import *

TLSA = "3 1 1 " + "ab" * 32


def zones(top):
    return {
        f"corp.{top}": f'@ MX 10 mx1.mailhost.{top}\n@ MX 20 mx2.mailhost.{top}\n_mta-sts TXT "v=STSv1; id=1"\nmta-sts CNAME sts.mailhost.{top}\n',
        f"mailhost.{top}": f"mx1 A 192.0.2.25\nmx2 A 192.0.2.26\nmx2 AAAA 2001:db8::26\nsts A 192.0.2.27\n_25._tcp.mx1 TLSA {TLSA}\n",
    }


def deliver(domain):
    def job(server):
        hosts = targets(domain, "MX", server)
        return (
            addresses(hosts, server),
            together([(f"_25._tcp.{host}", "TLSA") for host in hosts], server),
            look(f"_mta-sts.{domain}", "TXT", server),
            addresses([f"mta-sts.{domain}"], server),
        )

    return job


federation(zones("example."), zones("earth."))
right = (["192.0.2.25", "192.0.2.26", "2001:db8::26"], [TLSA], ["v=STSv1; id=1"], ["192.0.2.27"])
judge([("outside", deliver("corp.example."), right), ("on demand", deliver("corp.earth."), right)])
