"""Input: Earth has `resolver add --trust-ad`, with a validating Unbound. The signed zone corp.example. has the mail host mx.corp.example.,
  with a TLSA record. That host is an alias of a name in a provider's unsigned zone.
Fault: Unbound sets AD on the alias's own CNAME set, and the gateway does not. RFC 7672, 2.1.3 and 2.2.2, has a mail server ask just that to
  learn whether it must use the host's TLSA record. So DANE is off in silence, and mail leaves with no check of the certificate.
Right: The CNAME query has AD at the gateway, as it has at the resolver.
Promise: AD1, "passes on the resolver's AD flag, which DANE needs".
Cause (by reading): Inquiry.run marks an alias by the flag of the reply for A, which speaks for the whole chain.
With --control the alias's target is in the signed zone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from reports_rig import *

WORLD, RESOLVER, HOST = "127.0.9.1", "127.0.9.2", "mx.corp.example."
target = "host.corp.example." if CONTROL else "host.provider.example."
open("corp.zone", "w").write(
    sign(
        "corp.example.",
        f"@ MX 10 mx\nmx CNAME {target}\nhost A 192.0.2.25\n_25._tcp.mx TLSA 3 1 1 {'ab' * 32}\n",
        NSEC,
    )
)
open("provider.zone", "w").write(plain("provider.example.", "host A 192.0.2.25\n"))
bind(
    WORLD,
    body="".join(
        f'zone "{each}.example." {{ type primary; file "{D}/{each}.zone"; notify no; check-mx-cname ignore; }};\n'
        for each in ("corp", "provider")
    ),
)
stubs = "".join(
    f'stub-zone:\n name: "{each}.example."\n stub-addr: {WORLD}\n' for each in ("corp", "provider")
)
unbound(RESOLVER, WORLD, "corp.example.", stubs)
assert wait(lambda: outcome(RESOLVER, HOST, "CNAME") == "NOERROR+ad", 20), sh(
    "tail unbound*.log bind*.log"
)
one(more="--suffix earth.,.")
assert RESOLVER in order(f"resolver add . {RESOLVER} --trust-ad")
QUESTIONS = [("corp.example.", "MX"), (HOST, "A"), (HOST, "CNAME"), ("_25._tcp." + HOST, "TLSA")]
assert wait(
    lambda: all([outcome(EARTH, *each).startswith("NOERROR") for each in QUESTIONS]), 30
), "the names never came"
theirs, ours = ([outcome(ip, *each) for each in QUESTIONS] for ip in (RESOLVER, EARTH))
verdict(theirs == ours, f"for MX, A, CNAME and TLSA, Unbound gives {theirs} and the gateway {ours}")
