"""Input: Mars finds a service for the first time: LDAP by SRV, SIP by NAPTR and then SRV, and a web server by an HTTPS alias.
Once for outside names, and once for on-demand zones of Earth. The round trip is 6 s.
Fault: SRV takes 2 round trips, as it does with ldapsearch and kinit. NAPTR and HTTPS take 3.
Right: 1 each, since a reply brings the targets of its records, as it does for CNAME.
Needs named and unbound. Exits 1 while the fault is there."""
from jobs_rig import *


def zones(top):
    return {
        f"lab.{top}": "_ldap._tcp SRV 0 0 389 dc1\n_ldap._tcp SRV 0 0 389 dc2\ndc1 A 192.0.2.88\ndc2 A 192.0.2.89\n",
        f"voice.{top}": '@ NAPTR 10 10 "s" "SIPS+D2T" "" _sips._tcp\n_sips._tcp SRV 0 0 5061 sip1\nsip1 A 192.0.2.90\n',
        f"shop.{top}": f"@ HTTPS 0 pool.cdn.{top}\n",
        f"cdn.{top}": "pool HTTPS 1 h3.pool alpn=h3\nh3.pool A 192.0.2.82\n",
    }


def https(name, server):
    return [record.split()[1] for record in look(name, "HTTPS", server)]


def jobs(kind, top):
    return [
        (
            f"{kind} SRV",
            lambda s: addresses(targets(f"_ldap._tcp.lab.{top}", "SRV", s), s),
            ["192.0.2.88", "192.0.2.89"],
        ),
        (
            f"{kind} NAPTR",
            lambda s: addresses(targets(targets(f"voice.{top}", "NAPTR", s)[0], "SRV", s), s),
            ["192.0.2.90"],
        ),
        (
            f"{kind} HTTPS",
            lambda s: addresses(https(https(f"shop.{top}", s)[0], s), s),
            ["192.0.2.82"],
        ),
    ]


federation(zones("example."), zones("earth."))
judge(jobs("outside", "example.") + jobs("on demand", "earth."))
