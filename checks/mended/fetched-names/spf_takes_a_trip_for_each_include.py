"""Input: Mars checks the first mail from a domain: SPF, with three includes that nest as those of large mail providers do, and then DMARC.
Once for outside names, and once for on-demand zones of Earth. The round trip is 6 s.
Fault: 9 round trips each. SPF takes 8, as it does with libspf2's spfquery, and DMARC one more.
Right: 1 each, since the first reply brings the names that the policy refers to, and `_dmarc`.
Needs named and unbound. Exits 1 while the fault is there."""
from jobs_rig import *


def zones(top):
    return {
        f"corp.{top}": f'@ TXT "v=spf1 include:_spf.mailhost.{top[:-1]} include:spf.crm.{top[:-1]} include:bulk.{top[:-1]} ~all"\n'
        '@ TXT "site-verification=5f0c6d1e"\n_dmarc TXT "v=DMARC1; p=reject"\n',
        f"mailhost.{top}": '_spf TXT "v=spf1'
        + "".join(f" include:_netblocks{n}.mailhost.{top[:-1]}" for n in ("", 2, 3))
        + ' ~all"\n'
        '_netblocks TXT "v=spf1 ip4:198.51.100.0/25 ~all"\n_netblocks2 TXT "v=spf1 ip6:2001:db8::/36 ~all"\n'
        '_netblocks3 TXT "v=spf1 ip4:198.51.100.128/25 ~all"\n',
        f"crm.{top}": 'spf TXT "v=spf1 ip4:192.0.2.0/24 -all"\n',
        f"bulk.{top}": f'@ TXT "v=spf1 ip4:203.0.113.128/25 include:ab.bulk.{top[:-1]} ~all"\nab TXT "v=spf1 ip4:203.0.113.0/25 ~all"\n',
    }


def check(domain):
    return lambda server: (
        spf(domain, "203.0.113.7", server),
        look(f"_dmarc.{domain}", "TXT", server),
    )


federation(zones("example."), zones("earth."))
right = ("pass", ["v=DMARC1; p=reject"])
judge([("outside", check("corp.example."), right), ("on demand", check("corp.earth."), right)])
