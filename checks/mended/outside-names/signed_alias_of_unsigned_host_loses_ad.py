"""Input: The resolver is trusted with `--trust-ad`. A mail host is an alias in a signed zone, with TLSA records there, and its target's zone is
not signed. The address then has no AD, so by RFC 7672, 2.2.2 a client asks for the CNAME itself, and uses DANE if that has AD.
Fault: The resolver sets AD for the CNAME, and the gateway does not. Such a client delivers without DANE, in silence.
Right: AD for the CNAME and none for the address. docs/guide/outside-names.md says that the option "passes on the resolver's AD flag".
Cause: Inquiry.run marks an alias by the reply for A, whose flag speaks for the whole chain. It never asks for the CNAME.
--control puts the target into the signed zone.
Needs named and its signing tools. Run from the root of a checkout. Exits 1 while the fault is there."""
from dane_rig import *

trusting(
    f"@ MX 10 mail\nmail CNAME {'host' if CONTROL else 'host.plain'}\nhost A 192.0.2.25\n_25._tcp.mail TLSA 3 1 1 {'ab' * 32}\n",
    "host A 192.0.2.25\n",
)
judge_flags(("mail.example.", "CNAME"), ("mail.example.", "A"), ("_25._tcp.mail.example.", "TLSA"))
