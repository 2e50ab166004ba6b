"""Input: Earth has `resolver add --trust-ad`, with a validating BIND. Mars fetches a TLSA record whose signature has 40 s left, and its
  link falls. The owner withdraws that record, as for a stolen key. The signature expires, and so does the zone's staleness bound.
Fault: Mars goes on giving the withdrawn record with the AD flag, for any length of time. A mail server or ssh takes it for validated,
  and does not see the stale mark. A validator that is given the same signed record rejects it. No page says so.
Right: Once the signature has expired and the name is stale, the record does not come with AD.
Promise: AD1; RFC 4035, 3.2.3 and 5.3.1. Row J17.
Cause (by reading): the mark of a validated name is a note with no time, and nothing bounds its age.
With --control the link stays up.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from dane_rig import *

NAME, OLD, NEW = "_25._tcp.mx.example.", "aa" * 32, "bb" * 32
federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.")


def publish(digest, number, how):
    open("signed.db", "w").write(
        sign("example.", f"mx A 192.0.2.25\n{NAME} 2 TLSA 3 1 1 {digest}\n", how, number)
    )
    return bind(
        AUTHORITY, body=f'zone "example." {{ type primary; file "{D}/signed.db"; notify no; }};'
    )


server, expiry = publish(OLD, 1, "-e now+40"), time.monotonic() + 40
tag, algorithm, digest_type, digest = ds("example.").split()[3:]
bind(
    RESOLVER,
    f"recursion yes; dnssec-validation yes; forward only; forwarders {{ {AUTHORITY}; }};",
    f'trust-anchors {{ example. static-ds {tag} {algorithm} {digest_type} "{digest}"; }};',
)
assert RESOLVER in order(f"resolver add . {RESOLVER} --trust-ad --min-ttl 2 --stale-after 20")
assert wait(lambda: flagged(MARS, NAME, "TLSA") == "NOERROR+ad", 30), "Mars did not fetch the name"
if not CONTROL:
    must(
        "nft add table ip cut; nft add chain ip cut c '{ type filter hook input priority 0; }'; nft add rule ip cut c udp dport 4556 drop"
    )
server.kill()
server.wait()
publish(NEW, 2, "")
assert wait(
    lambda: NEW in str(ask(RESOLVER, NAME, "TLSA").answer[0][0]), 45
), "the resolver has not the new record"
time.sleep(max(0, expiry + 20 - time.monotonic()))


def is_right():
    return flagged(MARS, NAME, "TLSA") != "NOERROR+ad" or OLD not in str(
        ask(MARS, NAME, "TLSA").answer[0][0]
    )


right = wait(is_right, 20)
reply = ask(MARS, NAME, "TLSA")
verdict(
    right,
    f"{time.monotonic() - expiry:.0f} s after the signature expired, Mars gives {flagged(MARS, NAME, 'TLSA')}: "
    f"{[str(each[0])[:14] for each in reply.answer]}, {[each.to_text() for each in reply.options]}",
)
