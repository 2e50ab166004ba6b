"""`names drop` while a host's miss is on its way leaves the fetched name without its zone's keys.

Input: Mars holds some names of the signed zone earth. Hosts miss www.earth. and absent.earth. While those requests are on the link, the operator gives
`names drop earth.`. The replies come, and the contact ends.
Fault: both names are held and answered, but the apex is gone. Denials with DO lack the SOA's signature, and DNSKEY is a miss. So a validator rejects
every answer for them, for a further round trip, or for the whole outage.
Right: a fetched name has its proofs and keys for as long as it is held.
Promises: K2 (denials carry the SOA's signatures), K7, K8 (keys come in the same reply), K9; misses.md: "These names stay for as long as a held name needs them".
Cause: ReplyWriter.sendKeys sends nothing with the ASK, as the apex is still watched. ReplyWriter.serve then obeys the FORGET for the apex, though
names that need it stay subscribed, and Expiry.letGo does not spare it for outstanding requests. Keeper asks again only once the apex has gone.
--control gives the same drop a second before the misses.
Run from the root of a checkout. Exits 1 while the fault is there."""
import glob
import sys
from rig import *
import lab as L

control = "--control" in sys.argv
tools("dnssec-keygen", "dnssec-signzone", "delv")
L.write_zone(D, "earth.", "www A 192.0.2.80", "old A 192.0.2.79", "zzz A 192.0.2.81")
must(
    """dnssec-keygen -q -a ECDSAP256SHA256 -f KSK earth. >/dev/null; cat Kearth*.key >> earth.zone
dnssec-signzone -q -z -O full -o earth. -f signed earth.zone >/dev/null; (echo '$ORIGIN earth.'; cat signed) > signed.zone"""
)
public = "".join(open(glob.glob("Kearth*.key")[0]).read().splitlines()[-1].split()[6:])
open("anchor", "w").write(f'trust-anchors {{ earth. static-key 257 3 13 "{public}"; }};\n')
L.PRODUCT = PRODUCT
islands = {
    "earth": L.island("earth.", [str(D / "signed.zone")], nodes=1),
    "mars": L.island("mars.", [L.write_zone(D, "mars.")], nodes=1),
}

with L.lab_up(D, islands, [L.contact("earth", "mars", 5)]) as lab:
    mars = lab.nodes("mars")[0]

    def admin(path, body=b""):
        status, reply = L.http(
            f"{mars['http']}/v1/admin/{path}",
            body,
            Authorization="Bearer " + lab.endpoints["token"],
        )
        assert status == 200, reply
        return reply

    def valid(*questions):
        return [
            q
            for q in questions
            if "fully validated"
            in sh(f"delv @127.0.0.1 -p {L.port(mars)} -a anchor +root=earth. {q}", 20)
        ]

    def miss():
        assert all(
            22 in L.errors(lab.ask(mars, name)) for name in ("www.earth.", "absent.earth.")
        ), "no tickets"

    def drop():
        assert admin("names/drop?under=earth.")["dropped"] == 2

    assert wait(lambda: L.values(lab.ask(mars, "old.earth.")), 90) and valid(
        "old.earth. A"
    ), "the first name did not validate"
    first, second = (drop, miss) if control else (miss, drop)
    first()
    time.sleep(1)
    second()
    assert wait(
        lambda: L.values(lab.ask(mars, "www.earth."))
        and lab.ask(mars, "absent.earth.").rcode() == 3,
        60,
    ), "the names never came"
    time.sleep(2)
    lab.run("link", "down", "earth", "mars")
    time.sleep(15)  # over a round trip
    assert L.values(lab.ask(mars, "www.earth.")) == ["192.0.2.80"], "the name is not held"
    denial = ask("127.0.0.1", "absent.earth.", port=L.port(mars), want_dnssec=True)
    assert denial.rcode() == 3
    signed = any(
        s.rdtype == dns.rdatatype.RRSIG and s.covers == dns.rdatatype.SOA for s in denial.authority
    )
    keys, good = dns.rcode.to_text(lab.ask(mars, "earth.", "DNSKEY").rcode()), valid(
        "www.earth. A", "www.earth. AAAA", "absent.earth. A"
    )
verdict(
    len(good) == 3 and signed,
    f"{len(good)} of 3 answers for fetched names validate in the outage; the denial's SOA is {'signed' if signed else 'unsigned'}, and DNSKEY gives {keys}",
)
