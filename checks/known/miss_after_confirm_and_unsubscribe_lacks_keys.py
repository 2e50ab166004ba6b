"""A miss after an `unsubscribe` still comes without its zone's keys, if a `confirm=true` was answered as the outage began.

Input: Mars holds the signed zone earth. whole. A host confirms an absent name, and the link fails while the reply is in flight. The operator gives
`unsubscribe earth.`. As the link returns, hosts miss two names. The replies come, and the contact ends.
Fault: the names are held but the apex is not, so no answer validates.
Right: a fetched name comes with its apex's keys in one reply. Promises: K8, K2, K7.
Cause: since 56be4cd3 the confirmation subscribes Mars to the apex. Mars, being whole, discards it and sends FORGET, which the outage takes. The misses
are served before that FORGET (Turn.LAST), so ReplyWriter.sendKeys finds a watch on the apex and leaves it out. The code before passes.
--control lets Earth hear the FORGET before the outage. Run from a checkout's root with /usr/bin/python3."""
import glob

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
    "mars": L.island("mars.", [L.write_zone(D, "mars.")], ["earth."], nodes=1),
}

with L.lab_up(D, islands, [L.contact("earth", "mars", 4)]) as lab:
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

    assert wait(
        lambda: any(
            z["zone"] == "earth." and z["whole"]
            for z in L.http(mars["http"] + "/v1/status")[1]["zones"]
        ),
        90,
    ), "never whole"
    time.sleep(10)
    assert L.http(mars["http"] + "/v1/lookup?name=no.earth.&type=A&confirm=true")[0] == 202
    time.sleep(20 if control else 5)
    lab.run("link", "down", "earth", "mars")
    assert wait(lambda: L.http(mars["http"] + "/v1/inbox")[1]["answers"], 10), "no confirmation"
    time.sleep(2)
    admin("unsubscribe?patterns=earth.")
    time.sleep(5)
    lab.run("link", "up", "earth", "mars")
    miss()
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
