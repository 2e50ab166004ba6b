"""Input: Mars checks the first mail from `news.corp`, which has an SPF policy. Only `corp` has a DMARC record, as is usual, so the client asks
for that next (RFC 7489, 6.6.3). Once for outside names, and once for on-demand zones of Earth.
Fault: 2 round trips. The reply brings the denial of `_dmarc.news.corp`, and not `_dmarc.corp`.
Right: 1. By docs/guide/mail.md a first mail is deferred once, and its list of exceptions does not have this.
Cause: Related.addPolicy adds `_dmarc` below the owner alone, and an absent name leads nowhere.
--control asks for all the names at the start.
Needs named and unbound. Run from the root of a checkout. Exits 1 while the fault is there."""
from jobs_rig import *


def zones(top):
    return {
        f"corp.{top}": 'news TXT "v=spf1 ip4:203.0.113.0/24 -all"\n_dmarc TXT "v=DMARC1; p=reject"\n'
    }


def check(domain):
    return lambda server: (
        spf(f"news.{domain}", "203.0.113.7", server),
        look(f"_dmarc.news.{domain}", "TXT", server) or look(f"_dmarc.{domain}", "TXT", server),
    )


federation(zones("example."), zones("earth."))
right = ("pass", ["v=DMARC1; p=reject"])
judge([("outside", check("corp.example."), right), ("on demand", check("corp.earth."), right)])
