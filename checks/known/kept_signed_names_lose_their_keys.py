"""Names that are kept when a signed zone stops being whole no longer validate.

Input: Mars holds the signed zone earth. whole, and preloads www.earth. and absent.earth. so that they stay. delv validates an address, a NODATA and an
NXDOMAIN through its gateway. The link goes down, and the operator gives `unsubscribe earth.`.
Fault: the names stay, but the apex does not. Denials with DO lack the SOA's signature, and the keys are a miss until the link is back.
So a validator rejects every answer for the kept names, for the whole outage.
Right: all three still validate, as they do when the same names were preloaded while the zone was partial.
Promises: T29 (preloaded names keep their answers), K2 (denials carry the SOA's signatures), K7, K8, K9; docs/reference/misses.md, "Names of signed zones".
Cause: KeptNames.of keeps the held names and their aliases' targets. It does not add the apex of a signed zone, as ReplyWriter.sendKeys does for a fetched name.
--control never holds the zone whole, and preloads the same names."""
import glob
from rig import *
import lab as L

control = "--control" in sys.argv
tools("dnssec-keygen", "dnssec-signzone", "delv")
L.write_zone(D, "earth.", "www A 192.0.2.80", "zzz A 192.0.2.81")
must(
    """dnssec-keygen -q -a ECDSAP256SHA256 -f KSK earth. >/dev/null; cat Kearth*.key >> earth.zone
dnssec-signzone -q -z -O full -o earth. -f signed earth.zone >/dev/null; (echo '$ORIGIN earth.'; cat signed) > signed.zone"""
)
public = "".join(open(glob.glob("Kearth*.key")[0]).read().splitlines()[-1].split()[6:])
open("anchor", "w").write(f'trust-anchors {{ earth. static-key 257 3 13 "{public}"; }};\n')
L.PRODUCT = PRODUCT
islands = {
    "earth": L.island("earth.", [str(D / "signed.zone")], nodes=1),
    "mars": L.island("mars.", [L.write_zone(D, "mars.")], [] if control else ["earth."], nodes=1),
}

with L.lab_up(D, islands, [L.contact("earth", "mars", 0.2)]) as lab:
    mars = lab.nodes("mars")[0]

    def admin(path, body=b""):
        status, reply = L.http(
            f"{mars['http']}/v1/admin/{path}",
            body,
            Authorization="Bearer " + lab.endpoints["token"],
        )
        assert status == 200, reply
        return reply

    def valid():
        questions = ["www.earth. A", "www.earth. AAAA", "absent.earth. A"]
        return [
            q
            for q in questions
            if "fully validated"
            in sh(f"delv @127.0.0.1 -p {L.port(mars)} -a anchor +root=earth. {q}", 20)
        ]

    assert wait(
        lambda: admin("preload", b'["www.earth.", "absent.earth."]')["pending"] == []
    ), "the names never came"
    assert len(valid()) == 3, "the answers did not validate at first"
    lab.run("link", "down", "earth", "mars")
    time.sleep(1)
    if not control:
        admin("unsubscribe?patterns=earth.")
    time.sleep(3)
    assert L.values(lab.ask(mars, "www.earth.")) == [
        "192.0.2.80"
    ], "the preloaded name was not kept"
    denial = ask("127.0.0.1", "absent.earth.", port=L.port(mars), want_dnssec=True)
    signed = any(
        s.rdtype == dns.rdatatype.RRSIG and s.covers == dns.rdatatype.SOA for s in denial.authority
    )
    keys, good = dns.rcode.to_text(lab.ask(mars, "earth.", "DNSKEY").rcode()), valid()
verdict(
    len(good) == 3 and signed,
    f"{len(good)} of 3 answers for preloaded names validate in the outage; the denial's SOA is {'signed' if signed else 'unsigned'}, and DNSKEY gives {keys}",
)
