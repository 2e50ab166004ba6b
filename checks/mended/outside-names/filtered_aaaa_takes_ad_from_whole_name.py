"""Input: The resolver is a validating BIND with `filter-aaaa`, as at a site without IPv6, and is trusted with `--trust-ad`. A signed domain and its
mail host have both kinds of address. BIND's made-up denial of AAAA has no AD, and its other replies have it.
Fault: The gateway gives no AD for the MX set or the IPv4 address, so Postfix delivers without DANE, in silence. Straight at the resolver it verifies.
Right: AD for each type that had it. docs/guide/outside-names.md says that the option "passes on the resolver's AD flag".
Cause: Inquiry.join keeps one mark for a name, and drops it if the reply for any type lacks AD.
--control leaves the filter out.
Needs named and its signing tools. Run from the root of a checkout. Exits 1 while the fault is there."""
from dane_rig import *

trusting(
    f"@ MX 10 mx\n@ A 192.0.2.80\n@ AAAA 2001:db8::80\nmx A 192.0.2.25\nmx AAAA 2001:db8::25\n_25._tcp.mx TLSA 3 1 1 {'ab' * 32}\n",
    resolver_more="" if CONTROL else 'plugin query "filter-aaaa.so" { filter-aaaa-on-v4 yes; };',
)
judge_flags(
    ("example.", "MX"),
    ("mx.example.", "A"),
    ("mx.example.", "AAAA"),
    ("_25._tcp.mx.example.", "TLSA"),
)
