"""A name that is missed after an `unsubscribe` in an outage comes without its zone's keys.

Input: Mars holds the signed zone earth. whole. The link fails unplanned, and the operator gives `unsubscribe earth.`. As the link returns, hosts miss
www.earth. and absent.earth. The replies come, and the contact ends.
Fault: both names are held and answered, but the apex never came. Denials with DO lack the SOA's signature, and DNSKEY is a miss. So a validator rejects
every answer for them, for a further round trip, or for the whole next outage. (Misses during the outage do the same about every second time.)
Right: a fetched name comes with its apex's keys in one reply.
Promises: K8, K2, K7, K9; docs/reference/misses.md, "Names of signed zones".
Cause: the request overtakes the lost end of the subscription, so ReplyWriter.sendKeys leaves the apex out, as Feeds.isHeldWhole still says that a feed
brings it. Mars had no held name, so it kept no apex. Keeper asks for it only after the reply.
--control lets Earth hear the `unsubscribe` before the same outage. Run from a checkout's root with /usr/bin/python3."""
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
    if control:
        admin("unsubscribe?patterns=earth.")
        time.sleep(10)
    lab.run("link", "down", "earth", "mars")
    if not control:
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
